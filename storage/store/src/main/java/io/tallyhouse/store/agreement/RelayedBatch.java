package io.tallyhouse.store.agreement;

import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writes of a {@link WriteRelay} that go to the same two holders in one message, and the count of their votes. */
final class RelayedBatch {
    /** One write, whose ballot this node has promised. */
    private static final class Tally {
        final Holders holders;
        final Accept offer;
        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        final Map<String, Response> votes = HashMap.newHashMap(3);
        int unanswered = 2;
        boolean mayHaveVotes;

        Tally(Holders holders, Accept offer) {
            this.holders = holders;
            this.offer = offer;
        }

        /** True for the first vote, which shows that the write is safe to vote for here. */
        synchronized boolean hear(String node, @Nullable Response vote, boolean mayHaveVoted) {
            boolean first = vote != null && votes.isEmpty();
            if (vote != null) {
                votes.put(node, vote);
            }
            mayHaveVotes |= vote != null || mayHaveVoted;
            if (first) {
                // Its place among the unanswered is taken by this node's.
                return true;
            }
            unanswered--;
            if (holders.haveAnswered(votes)) {
                outcome.complete(Outcome.DECIDED);
            } else if (unanswered == 0) {
                outcome.complete(mayHaveVotes ? Outcome.OPEN : Outcome.DECLINED);
            }
            return false;
        }
    }

    private final Peers peers;
    private final List<String> others;
    private final List<Tally> writes = new ArrayList<>();
    private long lowestFloor = Long.MAX_VALUE;

    RelayedBatch(Peers peers, List<String> holders) {
        this.peers = peers;
        this.others = new ArrayList<>(holders);
        others.remove(peers.self());
    }

    /** Before {@link #send}. */
    CompletableFuture<Outcome> add(Holders holders, Accept offer, long floorOfPromise) {
        writes.add(new Tally(holders, offer));
        lowestFloor = Math.min(lowestFloor, floorOfPromise);
        return writes.getLast().outcome;
    }

    int size() {
        return writes.size();
    }

    boolean isDone() {
        return writes.getLast().outcome.isDone();
    }

    void send() {
        Request request = request(writes, Accept.newBuilder().setRelayed(true).setFloor(lowestFloor));
        others.forEach(node -> ask(node, request, writes));
    }

    private void ask(String node, Request request, List<Tally> asked) {
        var _ = peers.call(node, request).whenComplete((answer, failure) -> {
            boolean mayHaveVoted = failure != null && !WriteRelay.wasRefused(failure);
            List<Tally> safe = new ArrayList<>();
            for (int position = 0; position < asked.size(); position++) {
                Response vote = answer != null && answer.getGranted(position) ? answer : null;
                if (asked.get(position).hear(node, vote, mayHaveVoted)) {
                    safe.add(asked.get(position));
                }
            }
            if (!safe.isEmpty()) {
                ask(peers.self(), request(safe, Accept.newBuilder().setUnhurried(true)), safe);
            }
        });
    }

    private static Request request(List<Tally> writes, Accept.Builder accept) {
        Request.Builder request = Request.newBuilder();
        for (Tally write : writes) {
            accept.addBallots(write.offer.getBallot()).addProposals(write.offer.getProposals(0));
            request.addEpochs(write.holders.epoch());
        }
        return request.setAccept(accept).build();
    }
}
