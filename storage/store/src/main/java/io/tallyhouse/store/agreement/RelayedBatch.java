package io.tallyhouse.store.agreement;

import com.google.protobuf.ByteString;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writes of a {@link WriteRelay} that go to the same holders in one message, and the count of their votes. */
final class RelayedBatch {
    /** One write, whose ballot this node has promised. */
    private static final class Tally {
        final Holders holders;
        final long ballot;
        final Proposal proposal;
        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        final Map<String, Response> votes = HashMap.newHashMap(3);
        int unanswered;
        boolean mayHaveVotes;

        Tally(Holders holders, long ballot, Proposal proposal, int asked) {
            this.unanswered = asked;
            this.holders = holders;
            this.ballot = ballot;
            this.proposal = proposal;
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
    /** Otherwise the other two most likely decide without it. */
    private volatile boolean needsOwnVote;

    RelayedBatch(Peers peers, List<String> others) {
        this.peers = peers;
        this.others = others;
        this.needsOwnVote = others.size() == 1;
    }

    /** Before {@link #send}. */
    CompletableFuture<Outcome> add(Holders holders, long ballot, Proposal proposal, long floorOfPromise) {
        writes.add(new Tally(holders, ballot, proposal, others.size()));
        lowestFloor = Math.min(lowestFloor, floorOfPromise);
        return writes.getLast().outcome;
    }

    int size() {
        return writes.size();
    }

    CompletableFuture<Outcome> lastOutcome() {
        return writes.getLast().outcome;
    }

    void send() {
        Request request = request(writes, Accept.newBuilder().setRelayed(true).setFloor(lowestFloor));
        ByteString encoded = request.toByteString();
        others.forEach(node -> count(node, peers.callOther(node, request, encoded), writes));
    }

    private void count(String node, CompletableFuture<Response> votes, List<Tally> asked) {
        var _ = votes.whenComplete((answer, failure) -> {
            boolean mayHaveVoted = failure != null && !WriteRelay.wasRefused(failure);
            if (failure != null) {
                needsOwnVote = true;
            }
            List<Tally> safe = new ArrayList<>();
            for (int position = 0; position < asked.size(); position++) {
                Response vote = answer != null && answer.getGranted(position) ? answer : null;
                if (asked.get(position).hear(node, vote, mayHaveVoted)) {
                    safe.add(asked.get(position));
                }
            }
            if (!safe.isEmpty()) {
                Request own = request(safe, Accept.newBuilder().setUnhurried(!needsOwnVote));
                count(peers.self(), peers.call(peers.self(), own), safe);
            }
        });
    }

    private static Request request(List<Tally> writes, Accept.Builder accept) {
        Request.Builder request = Request.newBuilder();
        for (Tally write : writes) {
            accept.addBallots(write.ballot).addProposals(write.proposal);
            request.addEpochs(write.holders.epoch());
        }
        return request.setAccept(accept).build();
    }
}
