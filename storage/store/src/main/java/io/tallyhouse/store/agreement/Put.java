package io.tallyhouse.store.agreement;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.store.ReplicatedStore;
import io.tallyhouse.store.agreement.WriteOffers.Offer;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores staged bytes under a key: by an offer if that is enough, and otherwise by rounds. */
public final class Put {
    /** A put that has failed waits this long for a late relay, which may tell it that nothing was stored. */
    private static final long LAST_WORD_SECONDS = 1;

    private final Coordinator coordinator;
    private final Overtakers overtakers;
    private final StagedBytes staged;
    private final KeyChange change;
    private final @Nullable Offer offer;

    /** Makes the offer. */
    public Put(Coordinator coordinator, WriteOffers offers, String key, StagedBytes staged) {
        this.coordinator = coordinator;
        this.overtakers = offers.overtakers();
        this.staged = staged;
        this.change = KeyChange.create(key, staged);
        this.offer = offers.make(change).orElse(null);
    }

    public Write await() {
        return offer != null && offer.inTime().join() == Outcome.DECIDED
                ? offer.proposal().getWrite()
                : finish();
    }

    /** Takes a thread only if there must be rounds. */
    public CompletableFuture<Write> whenDone() {
        Offer made = offer;
        return made == null
                ? finishAside()
                : made.inTime()
                        .thenCompose(outcome -> outcome == Outcome.DECIDED
                                ? CompletableFuture.completedFuture(
                                        made.proposal().getWrite())
                                : finishAside());
    }

    private CompletableFuture<Write> finishAside() {
        return CompletableFuture.supplyAsync(this::finish, Thread::startVirtualThread);
    }

    private Write finish() {
        Offer made = offer;
        if (made == null) {
            return runRounds();
        }
        int tenant = TableId.owningKey(change.key()).map(TableId::tenant).orElse(Payer.NODE);
        return overtakers.whenAllowed(
                tenant,
                made.outcome(),
                () -> made.outcome().getNow(Outcome.OPEN) == Outcome.DECIDED
                        ? made.proposal().getWrite()
                        : runRounds());
    }

    private Write runRounds() {
        String key = change.key();
        if (offer != null && offer.inTime().join() != Outcome.DECLINED) {
            change.mayWinAt(offer.ballot(), offer.holders());
        }
        try {
            coordinator.proposer().apply(List.of(change));
        } catch (RequestException failure) {
            throw mayHaveVotes() ? ReplicatedStore.unknown("storing " + key, failure) : failure;
        } finally {
            coordinator.uploader().discard(staged);
        }
        Write write = change.outcome().orElseThrow();
        if (!staged.matches(write)) {
            throw change.mayHaveBeenDeleted() && mayHaveVotes()
                    ? Failure.UNKNOWN.because("object " + key + " has other content, but may have had this for a time")
                    : Failure.ALREADY_EXISTS.because("object " + key + " already exists with other content");
        }
        return write;
    }

    private boolean mayHaveVotes() {
        if (change.proposedOwnBytes()) {
            return true;
        }
        return offer != null
                && offer.outcome()
                                .completeOnTimeout(Outcome.OPEN, LAST_WORD_SECONDS, SECONDS)
                                .join()
                        != Outcome.DECLINED;
    }
}
