package io.tallyhouse.store.agreement;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.disk.DiskSpace;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Prepare;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Both phases of a ballot in one round trip, for a key that has no row. This holder promises, and sends the write with
 * its promise. Each other holder that can promise the same completes a quorum, so it votes at once. This one votes when
 * it hears of such a vote. Every vote is one that a {@link PaxosRound} could have got, so nothing else tells them apart.
 */
public final class WriteRelay {
    /** A message of this size costs by its bytes, so waiting for more would save nothing. */
    private static final int ENOUGH_BYTES = 128 << 10;

    /** Even a busy node sends a single write now and then. */
    private static final int SINGLES_OF_LONE_WRITER = 3;

    private static final Response NO_PROMISE =
            Response.newBuilder().addGranted(false).build();

    private final Peers peers;
    private final long gapNanos;
    private final ScheduledExecutorService timers;

    /** By their holders. */
    private final Map<List<String>, RelayedBatch> waiting = new HashMap<>();

    private int waitingBytes;
    private boolean timed;
    private long nextSendNanos = System.nanoTime();
    private List<RelayedBatch> lastSent = List.of();
    private int singlesInARow;

    /** @param gap a busy node sends this far apart, so that writes share messages and syncs */
    WriteRelay(Peers peers, Duration gap, ScheduledExecutorService timers) {
        this.peers = peers;
        this.gapNanos = gap.toNanos();
        this.timers = timers;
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
    public CompletableFuture<Outcome> relay(Holders holders, Accept offer) {
        Prepare.Builder prepare = Prepare.newBuilder()
                .setBallot(offer.getBallot())
                .addKeys(offer.getProposals(0).getKey())
                .setCreating(true);
        return peers.call(
                        peers.self(),
                        Request.newBuilder()
                                .setEpoch(holders.epoch())
                                .setPrepare(prepare)
                                .build())
                .exceptionally(_ -> NO_PROMISE)
                .thenCompose(promise -> isForNewKey(promise, holders)
                        ? enqueue(holders, offer, promise.getFloor())
                        : CompletableFuture.completedFuture(Outcome.DECLINED));
    }

    private static boolean isForNewKey(Response promise, Holders holders) {
        return promise.getGranted(0)
                && promise.getVotes(0).getBallot() == 0
                && !Iterables.any(promise.getPactsList(), holders::areBoundBy);
    }

    private CompletableFuture<Outcome> enqueue(Holders holders, Accept offer, long floor) {
        CompletableFuture<Outcome> outcome;
        List<RelayedBatch> due = List.of();
        synchronized (this) {
            outcome = waiting.computeIfAbsent(holders.all(), all -> new RelayedBatch(peers, all))
                    .add(holders, offer, floor);
            waitingBytes += offer.getSerializedSize();
            long waitNanos = nextSendNanos - System.nanoTime();
            if (waitingBytes >= ENOUGH_BYTES || (!timed && (waitNanos <= 0 || hasLoneWriter()))) {
                due = take();
            } else if (!timed) {
                timed = true;
                var _ = timers.schedule(this::endGap, waitNanos, TimeUnit.NANOSECONDS);
            }
        }
        // Outside the lock, since a call that fails at once runs its caller's next step.
        due.forEach(RelayedBatch::send);
        return outcome;
    }

    /** Such a writer has nobody to share a message with, and is not held up. */
    private boolean hasLoneWriter() {
        return singlesInARow == SINGLES_OF_LONE_WRITER && lastSent.getFirst().isDone();
    }

    private void endGap() {
        List<RelayedBatch> due;
        synchronized (this) {
            timed = false;
            due = take();
        }
        due.forEach(RelayedBatch::send);
    }

    private List<RelayedBatch> take() {
        lastSent = List.copyOf(waiting.values());
        boolean isSingle = lastSent.size() == 1 && lastSent.getFirst().size() == 1;
        singlesInARow = isSingle ? Math.min(singlesInARow + 1, SINGLES_OF_LONE_WRITER) : 0;
        waiting.clear();
        waitingBytes = 0;
        nextSendNanos = System.nanoTime() + gapNanos;
        return lastSent;
    }
}
