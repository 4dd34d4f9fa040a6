package io.tallyhouse.store;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.DiskThreads;
import io.tallyhouse.store.disk.LocalCopies;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Append;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Fingerprints;
import io.tallyhouse.store.format.NextGeneration;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Reads;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Scan;
import io.tallyhouse.store.repair.AbsenceRecords;
import io.tallyhouse.store.repair.Acknowledgements;
import io.tallyhouse.store.repair.Holdings;
import io.tallyhouse.store.repair.Refiller;
import io.tallyhouse.store.repair.StoreRecovery;
import io.tallyhouse.store.repair.VouchedGeneration;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers other nodes, and this one. It runs on I/O threads, so whatever may touch the disk is handed on. */
record Requests(
        StoreDisk disk,
        Coordinator coordinator,
        Holdings holdings,
        Acceptor acceptor,
        LocalCopies copies,
        StoreRecovery recovery,
        AbsenceRecords absences,
        Reporter reporter,
        Refiller refiller,
        Acknowledgements acknowledgements,
        DiskThreads indexThreads,
        DiskThreads fileThreads,
        DiskThreads packThreads) {
    private static final Logger LOG = LoggerFactory.getLogger(Requests.class);
    private static final Response DONE = Response.getDefaultInstance();

    CompletableFuture<Response> answer(String from, Request request) {
        long epoch = request.getEpoch();
        // Before the votes, since the disk may give some up on entering the next.
        long generation = disk.index().state().getGeneration();
        Consumer<List<String>> admit = keys -> {
            requireHeld(keys, request);
            recovery.requireCaughtUp();
        };
        return switch (request.getKindCase()) {
            case LOOKUP -> {
                List<String> keys = request.getLookup().getKeysList();
                yield guarded(() -> admit.accept(keys), () -> acceptor.votes(keys, Response.newBuilder()))
                        .thenApply(votes -> qualified(votes, generation));
            }
            case PREPARE ->
                guarded(
                                () -> admit.accept(request.getPrepare().getKeysList()),
                                () -> acceptor.prepare(request.getPrepare()))
                        .thenApply(promises -> qualified(
                                promises.toBuilder()
                                        .putAllFences(acknowledgements.fences())
                                        .build(),
                                generation));
            case ACCEPT ->
                acceptInTurn(from, request.getAccept(), admit).thenApply(grants -> qualified(grants, generation));
            case OFFER -> relay(request);
            case SCAN ->
                inPlacement(epoch, _ -> {
                    recovery.requireCaughtUp();
                    return indexThreads.run(
                            request.getSerializedSize(), () -> qualified(scan(request.getScan()), generation));
                });
            case READ ->
                fileThreads.run(
                        tenantOf(request.getRead().getKey()), Blocks.BLOCK_BYTES, () -> read(request.getRead()));
            case READS ->
                fileThreads.run(
                        tenantOf(request.getReads().getReads(0).getKey()),
                        Blocks.CHUNK_BYTES,
                        () -> readAll(request.getReads()));
            case APPEND ->
                fileThreads.run(
                        tenantOf(request.getAppend().getKey()),
                        request.getSerializedSize(),
                        () -> append(request.getAppend()));
            case DISCARD_UPLOAD -> {
                disk.files().discard(request.getDiscardUpload());
                yield CompletableFuture.completedFuture(DONE);
            }
            case REFILL -> refiller.refill(request.getRefill()).thenApply(_ -> DONE);
            case FEED ->
                inPlacement(
                        epoch,
                        placement -> readyFor(request.getFeed())
                                .thenCompose(_ -> indexThreads.run(0, () -> feed(placement, from, request.getFeed()))));
            case INSPECT ->
                inPlacement(epoch, _ -> acceptor.votes(request.getInspect().getKeysList(), Response.newBuilder()));
            case FENCE -> inPlacement(epoch, _ -> fence(from, request.getFence()));
            case ROLL_CALL -> CompletableFuture.completedFuture(reporter.answer(from, request.getRollCall()));
            case REBUILD -> {
                recovery.rebuild(request.getRebuild());
                absences.waiveTheSilent();
                yield CompletableFuture.completedFuture(DONE);
            }
            case NEXT_GENERATION -> enter(request.getNextGeneration());
            case KIND_NOT_SET -> throw Failure.UNSUPPORTED.because("this release does not know the store request");
        };
    }

    private CompletableFuture<Response> enter(NextGeneration next) {
        return new VouchedGeneration(disk, coordinator).enter(next).thenApply(_ -> DONE);
    }

    private void requireHeld(List<String> keys, Request request) {
        if (request.getEpochsCount() == 0) {
            holdings.requireHeld(keys, request.getEpoch());
            return;
        }
        for (int position = 0; position < keys.size(); position++) {
            holdings.requireHeld(List.of(keys.get(position)), request.getEpochs(position));
        }
    }

    private static int tenantOf(String key) {
        return TableId.owningKey(key).map(TableId::tenant).orElse(Payer.NODE);
    }

    /**
     * Votes reach the disk in the order in which they were admitted, so a large one waits its turn before that, as if it
     * were still on the network. It keeps its thread until it is synced, which bounds the bytes ahead of a small one.
     */
    private CompletableFuture<Response> acceptInTurn(String from, Accept accept, Consumer<List<String>> admit) {
        if (accept.getProposalsCount() != 1 || accept.getSerializedSize() <= 2 * Blocks.BLOCK_BYTES) {
            return accept(from, accept, admit);
        }
        return packThreads.run(
                tenantOf(accept.getProposals(0).getKey()),
                accept.getSerializedSize(),
                () -> Futures.await(accept(from, accept, admit)));
    }

    private CompletableFuture<Response> accept(String from, Accept accept, Consumer<List<String>> admit) {
        Consumer<List<String>> admitted = admit.andThen(_ -> {
            if (accept.getRelayed()
                    && accept.getFloor() < acknowledgements.fences().getOrDefault(from, 0L)) {
                throw Failure.UNAVAILABLE.because(from + " may have forgotten the promise that it relayed");
            }
        });
        BiPredicate<String, Pact> binding = (key, pact) -> pact.getAbsentee().equals(from)
                && coordinator.placement().holders(key).areBoundBy(pact);
        return acceptor.accept(accept, admitted, binding);
    }

    private CompletableFuture<Response> relay(Request request) {
        Accept offer = request.getOffer();
        Holders holders = coordinator.placement().holders(offer.getProposals(0).getKey());
        CompletableFuture<Outcome> outcome = holders.epoch() == request.getEpoch()
                ? coordinator.relay().relay(holders, offer.getBallot(), offer.getProposals(0))
                : CompletableFuture.completedFuture(Outcome.DECLINED);
        return outcome.thenApply(known -> Response.newBuilder()
                .setOutcome(known)
                .setClock(coordinator.ballots().next())
                .build());
    }

    /** Pacts are read after the votes, so each of those either is in the feed before a pact or is answered with it. */
    private Response qualified(Response response, long generation) {
        List<Pact> halves = disk.index().state().getPactsList();
        return halves.isEmpty() && generation == 0
                ? response
                : response.toBuilder()
                        .addAllPacts(halves)
                        .setGeneration(generation)
                        .build();
    }

    /** Checks afterwards too, since the rows of a group that has left meanwhile may have been dropped. */
    private static CompletableFuture<Response> guarded(Runnable check, Supplier<CompletableFuture<Response>> read) {
        check.run();
        return read.get().whenComplete((_, _) -> check.run());
    }

    private CompletableFuture<Response> inPlacement(
            long version, Function<Placement, CompletableFuture<Response>> read) {
        Placement placement = holdings.requireAligned(version);
        return read.apply(placement).whenComplete((_, _) -> holdings.requireAligned(version));
    }

    /** A newcomer must be shown every vote of the epoch before its own. */
    private CompletableFuture<?> readyFor(Feed feed) {
        if (feed.getGroupsCount() == 0) {
            return CompletableFuture.completedFuture(DONE);
        }
        recovery.requireCaughtUp();
        return feed.getAfter() == 0 ? acceptor.afterAdmittedVotes() : CompletableFuture.completedFuture(DONE);
    }

    private Response scan(Scan scan) {
        List<Map.Entry<String, Row>> rows = disk.index().rows(scan.getPrefix(), scan.getAfter(), scan.getLimit());
        Response.Builder page = Response.newBuilder().setMore(rows.size() == scan.getLimit());
        rows.forEach(row -> page.addKeys(row.getKey()).addVotes(row.getValue().getVote()));
        return page.build();
    }

    private Response read(Read read) {
        return Response.newBuilder()
                .setBlocks(read.getUnverified() ? copies.readUnverified(read) : copies.readVerified(read))
                .build();
    }

    private Response readAll(Reads reads) {
        return Response.newBuilder()
                .addAllCopies(copies.readAll(reads.getReadsList()))
                .build();
    }

    private Response append(Append append) {
        disk.space().refresh();
        disk.space().requireRoomForLarge(append.getKey(), append.getCompleting());
        Blocks.requireIntact(append.getKey(), append.getFirstBlock(), append.getBlocks());
        try {
            disk.files().append(append, file -> disk.writer().commit(batch -> batch.setLoose(file, true)));
        } catch (IOException problem) {
            LOG.error("The store cannot write part of an upload: {}", problem.getMessage(), problem);
            throw Failure.UNAVAILABLE.because("the disk cannot write the upload");
        }
        return DONE;
    }

    private Response feed(Placement placement, String partner, Feed feed) {
        recovery.requireFreeOfDeletedRows();
        DiskState state = disk.index().state();
        IntPredicate shared =
                placement.heldByAll(List.of(partner, coordinator.peers().self()));
        long through = Math.min(feed.getThrough(), state.getLastSequence());
        Optional<Fingerprints> fingerprints = feed.getFingerprintsWillDo()
                ? disk.index().recentVotes().between(feed.getAfter(), through, shared)
                : Optional.empty();
        List<FeedEntry> entries = fingerprints.isPresent()
                ? List.of()
                : disk.index().entries(Section.FEED, feed.getAfter(), feed.getThrough(), Placement.BATCH_KEYS);
        boolean more = entries.size() == Placement.BATCH_KEYS;
        Response.Builder page = Response.newBuilder()
                .setMore(more)
                .setReached(more ? entries.getLast().getSequence() : through)
                .setHead(state.getLastSequence())
                .setCursor(state.getRecovering() ? 0 : state.getCursorsOrDefault(partner, 0))
                .setClock(coordinator.ballots().next());
        Set<Integer> asked = Set.copyOf(feed.getGroupsList());
        fingerprints.ifPresent(page::setFingerprints);
        entries.stream()
                .filter(entry -> shared.test(HomeGroups.hashOf(entry.getKey())))
                .filter(entry -> asked.isEmpty() || asked.contains(placement.groupOf(entry.getKey())))
                .filter(entry -> !feed.hasMovedFrom()
                        || (entry.getFirstSequence() != 0 && entry.getFirstSequence() <= feed.getMovedFrom()))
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
