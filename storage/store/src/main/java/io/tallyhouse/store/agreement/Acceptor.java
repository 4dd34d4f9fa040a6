package io.tallyhouse.store.agreement;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.DiskThreads;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.format.Prepare;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * A holder's side of Paxos. Promises stay in memory, so a put costs one sync and not two: the disk has only a ceiling
 * over all of them, which a restart takes as its promise for every key. Keys share promises by hash, so memory is
 * fixed; a promise that is too high only costs a retry. The ballots of tombstones are kept in the same way.
 */
public final class Acceptor {
    private static final int PROMISE_BITS = 20;
    /** More keys than this would hold up other messages on an I/O thread, even if they were all in memory. */
    private static final int INLINE_KEYS = 16;

    private static final CompletableFuture<OptionalLong> NO_PROMISE =
            CompletableFuture.completedFuture(OptionalLong.empty());

    private final StoreDisk disk;
    private final BallotClock ballots;
    private final DiskThreads lookupThreads;
    private final DiskThreads indexThreads;
    private final long[] promises = new long[1 << PROMISE_BITS];
    private final long[] deletions = new long[1 << PROMISE_BITS];
    private final Multiset<String> unsyncedKeys = ConcurrentHashMultiset.create();
    private long floor;

    public Acceptor(StoreDisk disk, BallotClock ballots, DiskThreads lookupThreads, DiskThreads indexThreads) {
        this.disk = disk;
        this.ballots = ballots;
        this.lookupThreads = lookupThreads;
        this.indexThreads = indexThreads;
        raiseFloor(disk.index().state().getBallotCeiling());
    }

    /** Refuses every ballot up to this one from now on. Votes admitted before are ahead in the writer's queue. */
    public synchronized void raiseFloor(long ballot) {
        ballots.observe(ballot);
        floor = Math.max(floor, ballot);
    }

    /** Completes once every vote that was admitted before the call is on disk. */
    public synchronized CompletableFuture<DiskState> afterAdmittedVotes() {
        return disk.writer().flush();
    }

    /** This node's synced votes, without leaving the calling thread if memory can tell. */
    public CompletableFuture<Response> votes(List<String> keys, Response.Builder response) {
        Index index = disk.index();
        boolean few = keys.size() <= INLINE_KEYS;
        DiskThreads threads = few ? lookupThreads : indexThreads;
        for (String key : keys) {
            Row row = few ? index.rowInMemory(key) : null;
            if (row == null) {
                List<String> rest = keys.subList(response.getVotesCount(), keys.size());
                return threads.run(rest.stream().mapToInt(String::length).sum(), () -> {
                    index.rows(rest).forEach(read -> response.addVotes(read.getVote()));
                    return response.build();
                });
            }
            response.addVotes(row.getVote());
        }
        return CompletableFuture.completedFuture(response.build());
    }

    /** False on a node that is idle, or whose disk hangs or fails. */
    private boolean canPromiseAtOnce(long ballot) {
        return ballot <= disk.index().state().getBallotCeiling()
                && !disk.writer().isFailing();
    }

    /**
     * Promises a ballot, and gives the floor if it was new and the key has no vote here. A node that would have to wait
     * for its writer gives none, since the other two need not wait for it.
     */
    public CompletableFuture<OptionalLong> promiseIfNew(String key, long ballot) {
        if (!canPromiseAtOnce(ballot) || !disk.space().hasRoomFor(key, false)) {
            return NO_PROMISE;
        }
        OptionalLong promisedFloor;
        synchronized (this) {
            promisedFloor = ballot > promised(key) ? OptionalLong.of(floor) : OptionalLong.empty();
            promise(key, ballot);
        }
        // In this order: a batch that fails says so before its keys count as synced.
        if (promisedFloor.isEmpty() || unsyncedKeys.contains(key) || !canPromiseAtOnce(ballot)) {
            return NO_PROMISE;
        }
        Row row = disk.index().rowInMemory(key);
        return row != null
                ? CompletableFuture.completedFuture(row.hasVote() ? OptionalLong.empty() : promisedFloor)
                : lookupThreads.run(
                        key.length(), () -> disk.index().row(key).hasVote() ? OptionalLong.empty() : promisedFloor);
    }

    public CompletableFuture<Response> prepare(Prepare prepare) {
        if (prepare.getCreating()) {
            prepare.getKeysList().forEach(disk.space()::requireRoomFor);
        }
        List<String> keys = prepare.getKeysList();
        long ballot = prepare.getBallot();
        Response.Builder response = Response.newBuilder();
        synchronized (this) {
            // Strictly above, so that of two proposers who drew the same ballot only one can get a majority.
            keys.forEach(key -> response.addGranted(ballot > promised(key)));
            keys.forEach(key -> promise(key, ballot));
            response.setFloor(floor);
        }
        DiskState state = disk.index().state();
        response.setClock(ballots.next())
                .setUnsureThrough(Math.max(state.getUnsureThrough(), state.getMissedThrough()));
        boolean diskIsBehind = keys.stream().anyMatch(unsyncedKeys::contains) || !canPromiseAtOnce(ballot);
        CompletableFuture<Response> votes =
                diskIsBehind ? disk.writer().flush().thenCompose(_ -> votes(keys, response)) : votes(keys, response);
        return prepare.getCreating()
                ? votes.thenApply(
                        read -> read.toBuilder().setDeletedBy(deletedBy(keys)).build())
                : votes;
    }

    /**
     * @param admit throws unless this node may vote on the keys; nothing comes between that and the votes' queueing
     * @param binding whether a pact keeps the sender out of a key's holders
     */
    public CompletableFuture<Response> accept(
            Accept accept, Consumer<List<String>> admit, BiPredicate<String, Pact> binding) {
        List<Proposal> proposals = new ArrayList<>(accept.getProposalsCount());
        List<String> keys = new ArrayList<>(accept.getProposalsCount());
        for (Proposal proposal : accept.getProposalsList()) {
            proposals.add(checked(proposal));
            keys.add(proposal.getKey());
        }
        Response.Builder response = Response.newBuilder();
        CompletableFuture<DiskState> synced;
        synchronized (this) {
            admit.accept(keys);
            for (int position = 0; position < proposals.size(); position++) {
                response.addGranted(admit(proposals.get(position), ballotOf(accept, position), accept.getRelayed()));
            }
            unsyncedKeys.addAll(keys);
            synced = disk.writer()
                    .submit(accept.getSerializedSize(), accept.getUnhurried() ? 0 : keys.size(), batch -> {
                        for (int position = 0; position < proposals.size(); position++) {
                            Proposal proposal = proposals.get(position);
                            boolean granted = response.getGranted(position)
                                    && (!accept.getRelayed() || completesPromise(batch, proposal.getKey(), binding));
                            response.setGranted(position, granted && batch.vote(ballotOf(accept, position), proposal));
                        }
                    });
        }
        return synced.whenComplete((_, _) -> keys.forEach(unsyncedKeys::remove))
                .thenApply(state -> response.setClock(state.getStamp()).build());
    }

    private static long ballotOf(Accept accept, int position) {
        return accept.getBallotsCount() == 0 ? accept.getBallot() : accept.getBallots(position);
    }

    /** A relayed proposal is a prepare as well, so its ballot must be new here. */
    private boolean admit(Proposal proposal, long ballot, boolean relayed) {
        String key = proposal.getKey();
        boolean granted = relayed ? ballot > promised(key) : ballot > floor && ballot >= promised(key);
        promise(key, ballot);
        if (!proposal.hasWrite()) {
            raise(deletions, key, ballot);
        }
        return granted;
    }

    /** With the sender's, this node's promise shows that nothing was decided before, if the two are a quorum. */
    private static boolean completesPromise(IndexBatch batch, String key, BiPredicate<String, Pact> binding) {
        return !batch.row(key).hasVote()
                && (batch.state().getPactsCount() == 0
                        || batch.state().getPactsList().stream().noneMatch(pact -> binding.test(key, pact)));
    }

    private Proposal checked(Proposal proposal) {
        if (!proposal.getPayload().hasBlocks()) {
            return proposal;
        }
        Blocks.requireIntact(proposal.getKey(), 0, proposal.getPayload().getBlocks());
        return disk.space().hasRoomFor(proposal.getKey(), proposal.getCompleting())
                ? proposal
                : proposal.toBuilder().clearPayload().build();
    }

    private long promised(String key) {
        return Math.max(floor, promises[slotOf(key)]);
    }

    private void promise(String key, long ballot) {
        ballots.observe(ballot);
        raise(promises, key, ballot);
    }

    private synchronized long deletedBy(List<String> keys) {
        return keys.stream().mapToLong(key -> deletions[slotOf(key)]).reduce(floor, Math::max);
    }

    private static void raise(long[] ballots, String key, long ballot) {
        int slot = slotOf(key);
        ballots[slot] = Math.max(ballots[slot], ballot);
    }

    private static int slotOf(String key) {
        return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - PROMISE_BITS);
    }
}
