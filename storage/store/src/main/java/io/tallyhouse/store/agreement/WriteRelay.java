package io.tallyhouse.store.agreement;

import com.google.common.base.Throwables;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.disk.DiskSpace;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Prepare;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Both phases of a ballot in one round trip, for a key that has no row. This holder promises, and sends the write with
 * its promise. Each other holder that can promise the same completes a quorum, so it votes at once. This one votes when
 * it hears of such a vote. Every vote is one that a {@link PaxosRound} could have got, so nothing else tells them apart.
 */
public final class WriteRelay {
    private final Peers peers;
    private final RelayedCalls calls;
    private final Holders holders;
    private final Request offer;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final Map<String, Response> votes = new HashMap<>();

    private int unanswered;
    private boolean mayHaveVotes;

    public WriteRelay(Peers peers, RelayedCalls calls, Holders holders, Request offer) {
        this.peers = peers;
        this.calls = calls;
        this.holders = holders;
        this.offer = offer;
    }

    /** Only then are any two a quorum, and the two that vote first a quorum too. */
    static boolean suits(Holders holders) {
        return holders.all().size() == 3 && holders.members().equals(holders.target());
    }

    /** Whether a failed call certainly left no vote. */
    static boolean wasRefused(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof RequestException refusal
                && (refusal.failure() == Failure.UNAVAILABLE || refusal.failure() == DiskSpace.FULL);
    }

    /** Never blocks. */
    public CompletableFuture<Outcome> run() {
        Prepare.Builder prepare = Prepare.newBuilder()
                .setBallot(offer.getOffer().getBallot())
                .addKeys(offer.getOffer().getProposals(0).getKey())
                .setCreating(true);
        var _ = peers.call(peers.self(), request().setPrepare(prepare).build()).whenComplete((promise, _) -> {
            if (promise != null
                    && promise.getGranted(0)
                    && promise.getVotes(0).getBallot() == 0
                    && promise.getPactsList().stream().noneMatch(holders::areBoundBy)) {
                relay(promise.getFloor());
            } else {
                outcome.complete(Outcome.DECLINED);
            }
        });
        return outcome;
    }

    private void relay(long floor) {
        List<String> others = holders.all().stream()
                .filter(node -> !node.equals(peers.self()))
                .toList();
        synchronized (this) {
            unanswered = others.size();
        }
        Accept relayed =
                offer.getOffer().toBuilder().setRelayed(true).setFloor(floor).build();
        List<CompletableFuture<Response>> answers =
                calls.send(others, request().setAccept(relayed).build());
        for (int position = 0; position < others.size(); position++) {
            listen(others.get(position), answers.get(position));
        }
    }

    private void listen(String node, CompletableFuture<Response> call) {
        var _ = call.whenComplete((answer, failure) -> {
            if (hear(node, answer, failure)) {
                listen(
                        peers.self(),
                        peers.call(
                                peers.self(),
                                request().setAccept(offer.getOffer()).build()));
            }
        });
    }

    /** True for the first vote, which shows that the write is safe to vote for here. */
    private synchronized boolean hear(String node, @Nullable Response answer, @Nullable Throwable failure) {
        boolean first = false;
        if (answer != null && answer.getGranted(0)) {
            first = votes.isEmpty();
            votes.put(node, answer);
            mayHaveVotes = true;
        } else if (failure != null && !wasRefused(failure)) {
            mayHaveVotes = true;
        }
        if (!first) {
            // The first vote's place is taken by this node's.
            unanswered--;
        }
        if (holders.haveAnswered(votes)) {
            outcome.complete(Outcome.DECIDED);
        } else if (unanswered == 0) {
            outcome.complete(mayHaveVotes ? Outcome.OPEN : Outcome.DECLINED);
        }
        return first;
    }

    private Request.Builder request() {
        return Request.newBuilder().setEpoch(offer.getEpoch());
    }
}
