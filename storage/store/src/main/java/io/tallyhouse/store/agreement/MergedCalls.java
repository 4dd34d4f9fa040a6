package io.tallyhouse.store.agreement;

import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers calls of one kind into one message to each node, and gives each caller its part of the answer. They are
 * prepares of one ballot, or accepts of any. Used by one thread at a time.
 */
final class MergedCalls implements PaxosRound.Caller {
    private record Merged(Request.Builder request, CompletableFuture<Response> answer) {}

    private final Peers peers;
    private final Map<String, Merged> byNode = new HashMap<>();

    MergedCalls(Peers peers) {
        this.peers = peers;
    }

    @Override
    public CompletableFuture<Response> call(String node, Request request) {
        Merged merged = byNode.computeIfAbsent(node, _ -> new Merged(Request.newBuilder(), new CompletableFuture<>()));
        int keys = request.getPrepare().getKeysCount() + request.getAccept().getProposalsCount();
        int first = merged.request().getEpochsCount();
        if (request.hasPrepare()) {
            merged.request().getPrepareBuilder().mergeFrom(request.getPrepare());
        } else {
            merged.request()
                    .getAcceptBuilder()
                    .mergeFrom(request.getAccept())
                    .addAllBallots(Collections.nCopies(keys, request.getAccept().getBallot()));
        }
        merged.request().addAllEpochs(Collections.nCopies(keys, request.getEpoch()));
        return merged.answer().thenApply(whole -> part(whole, first, first + keys));
    }

    void send() {
        byNode.forEach((node, merged) -> {
            var _ = peers.call(node, merged.request().build()).whenComplete((answer, failure) -> {
                if (failure == null) {
                    merged.answer().complete(answer);
                } else {
                    merged.answer().completeExceptionally(failure);
                }
            });
        });
        byNode.clear();
    }

    private static Response part(Response whole, int first, int end) {
        Response.Builder part = Response.newBuilder()
                .addAllGranted(whole.getGrantedList().subList(first, end))
                .addAllPacts(whole.getPactsList())
                .setGeneration(whole.getGeneration())
                .setFloor(whole.getFloor())
                .putAllFences(whole.getFencesMap())
                .setDeletedBy(whole.getDeletedBy())
                .setUnsureThrough(whole.getUnsureThrough());
        if (whole.getVotesCount() > 0) {
            part.addAllVotes(whole.getVotesList().subList(first, end));
        }
        return part.build();
    }
}
