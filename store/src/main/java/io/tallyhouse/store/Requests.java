package io.tallyhouse.store;

import io.tallyhouse.model.Failure;
import io.tallyhouse.store.format.Append;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Scan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers other nodes, and this one. It runs on I/O threads, so whatever may touch the disk is handed on. */
record Requests(
        Disk disk,
        Coordinator coordinator,
        Acceptor acceptor,
        Copies copies,
        Recovery recovery,
        Refiller refiller,
        Acknowledgements acknowledgements,
        DiskThreads indexThreads,
        DiskThreads fileThreads) {
    private static final Response DONE = Response.getDefaultInstance();

    CompletableFuture<Response> answer(String from, Request request) {
        return switch (request.getKindCase()) {
            case LOOKUP -> voter().votes(request.getLookup().getKeysList(), Response.newBuilder());
            case PREPARE -> voter().prepare(request.getPrepare());
            case ACCEPT -> voter().accept(request.getAccept());
            case SCAN -> {
                recovery.requireCaughtUp();
                yield indexThreads.run(request.getSerializedSize(), () -> scan(request.getScan()));
            }
            case READ -> fileThreads.run(Blocks.BLOCK_BYTES, () -> read(request.getRead()));
            case APPEND -> fileThreads.run(request.getSerializedSize(), () -> append(request.getAppend()));
            case DISCARD_UPLOAD -> {
                disk.files().discard(request.getDiscardUpload());
                yield CompletableFuture.completedFuture(DONE);
            }
            case REFILL -> refiller.refill(request.getRefill()).thenApply(_ -> DONE);
            case FEED -> indexThreads.run(0, () -> feed(from, request.getFeed()));
            case INSPECT -> acceptor.votes(request.getInspect().getKeysList(), Response.newBuilder());
            case FENCE -> fence(from, request.getFence());
            case KIND_NOT_SET -> throw Failure.UNSUPPORTED.because("this release does not know the store request");
        };
    }

    private Acceptor voter() {
        recovery.requireCaughtUp();
        return acceptor;
    }

    private Response scan(Scan scan) {
        List<Map.Entry<String, Row>> rows = disk.index().rows(scan.getPrefix(), scan.getAfter(), scan.getLimit());
        Response.Builder page = Response.newBuilder().setMore(rows.size() == scan.getLimit());
        rows.forEach(row -> page.addKeys(row.getKey()).addVotes(row.getValue().getVote()));
        return page.build();
    }

    private Response read(Read read) {
        return Response.newBuilder().setBlocks(copies.readVerified(read)).build();
    }

    private Response append(Append append) {
        disk.space().refresh();
        disk.space().requireRoom();
        Blocks.requireIntact(append.getKey(), append.getFirstBlock(), append.getBlocks());
        try {
            disk.files().append(append, file -> disk.writer().commit(batch -> batch.setLoose(file, true)));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return DONE;
    }

    private Response feed(String partner, Feed feed) {
        recovery.requireFreeOfDeletedRows();
        DiskState state = disk.index().state();
        List<FeedEntry> entries =
                disk.index().entries(Section.FEED, feed.getAfter(), feed.getThrough(), Placement.BATCH_KEYS);
        boolean more = entries.size() == Placement.BATCH_KEYS;
        Response.Builder page = Response.newBuilder()
                .setMore(more)
                .setReached(
                        more ? entries.getLast().getSequence() : Math.min(feed.getThrough(), state.getLastSequence()))
                .setHead(state.getLastSequence())
                .setCursor(state.getRecovering() ? 0 : state.getCursorsOrDefault(partner, 0))
                .setClock(coordinator.ballots().next());
        entries.stream()
                .filter(entry -> coordinator.placement().holders(entry.getKey()).contains(partner))
                .forEach(page::addEntries);
        return page.build();
    }

    private CompletableFuture<Response> fence(String partner, long ballot) {
        if (ballot == 0) {
            return CompletableFuture.completedFuture(
                    Response.newBuilder().setClock(coordinator.ballots().next()).build());
        }
        acceptor.raiseFloor(ballot);
        acknowledgements.revoke(partner, ballot);
        return disk.writer()
                .flush()
                .thenApply(state -> Response.newBuilder()
                        .setClock(state.getStamp())
                        .setCursor(state.getCursorsOrDefault(partner, 0))
                        .setPurgedThrough(state.getPurgedThrough())
                        .build());
    }
}
