package io.tallyhouse.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a put. A small one is first offered to a holder to {@link Relay}, since its key is most likely new. */
final class Creator {
    /** How long a relay may hang before rounds go on without it. */
    private static final long LEAST_PATIENCE_NANOS = 50_000_000;

    private static final long MOST_PATIENCE_NANOS = 500_000_000;
    /** When all relays are slow, rounds beside them would only add to the load. */
    private static final int PATIENCE_OVER_USUAL = 4;

    private static final int OFFERS_AVERAGED = 16;

    /** A put that has failed waits this long for a late relay, which may tell it that nothing was stored. */
    private static final long LAST_WORD_NANOS = 1_000_000_000;

    private final Coordinator coordinator;
    private final AtomicLong usualNanos = new AtomicLong();

    Creator(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void create(Change change) {
        Holders holders = coordinator.placement().holders(change.key());
        Optional<Proposal> inline = change.inlineProposal().filter(_ -> Relay.suits(holders));
        if (inline.isEmpty()) {
            coordinator.proposer().apply(List.of(change));
            return;
        }
        CompletableFuture<Outcome> offer = offer(holders, inline.get());
        long patienceNanos =
                Math.clamp(PATIENCE_OVER_USUAL * usualNanos.get(), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
        if (await(offer, patienceNanos) == Outcome.DECIDED) {
            change.finish(inline.get());
            return;
        }
        try {
            coordinator.proposer().apply(List.of(change));
        } catch (RequestException failure) {
            if (await(offer, LAST_WORD_NANOS) != Outcome.DECLINED) {
                change.proposing(inline.get());
            }
            throw failure;
        }
    }

    /** The ballot is drawn here, so that an offer which arrives after the object's deletion is refused. */
    private CompletableFuture<Outcome> offer(Holders holders, Proposal proposal) {
        Request request = Request.newBuilder()
                .setEpoch(holders.epoch())
                .setOffer(Accept.newBuilder()
                        .setBallot(coordinator.ballots().next())
                        .addProposals(proposal))
                .build();
        List<String> candidates = new ArrayList<>(holders.all());
        Collections.rotate(candidates, proposal.getKey().hashCode());
        Peers peers = coordinator.peers();
        long startNanos = System.nanoTime();
        return peers.call(peers.bestFirst(candidates).next(), request).thenApply(response -> {
            if (response.getOutcome() == Outcome.DECIDED) {
                long tookNanos = Math.min(System.nanoTime() - startNanos, MOST_PATIENCE_NANOS);
                usualNanos.updateAndGet(usual -> usual + (tookNanos - usual) / OFFERS_AVERAGED);
            }
            return response.getOutcome();
        });
    }

    private static Outcome await(CompletableFuture<Outcome> offer, long timeoutNanos) {
        try {
            return offer.get(timeoutNanos, NANOSECONDS);
        } catch (ExecutionException failure) {
            return Relay.wasRefused(failure) ? Outcome.DECLINED : Outcome.OPEN;
        } catch (TimeoutException slow) {
            return Outcome.OPEN;
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return Outcome.OPEN;
        }
    }
}
