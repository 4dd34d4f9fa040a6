package io.tallyhouse.store.agreement;

import com.google.common.base.Throwables;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.disk.DiskSpace;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Proposal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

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

    /** So many pay for a message and a sync. A burst passes a window at a time, so each wait would count many times over. */
    private static final int ENOUGH_WRITES = 12;

    private static final CompletableFuture<Outcome> DECLINED = CompletableFuture.completedFuture(Outcome.DECLINED);

    /** @param others the holders with which this node may be a quorum */
    public record Promise(long floor, List<String> others) {}

    /** This node as a holder. */
    @FunctionalInterface
    public interface Promiser {
        /** Empty unless it has promised the ballot, and has no row for the key. */
        CompletableFuture<Optional<Promise>> promise(Holders holders, String key, long ballot);
    }

    private final Peers peers;
    private final long gapNanos;
    private final ScheduledExecutorService timers;

    /** By the holders that they go to. */
    private final Map<List<String>, RelayedBatch> waiting = new HashMap<>();

    private final AtomicInteger undecided = new AtomicInteger();
    private volatile Promiser promiser = (_, _, _) -> CompletableFuture.completedFuture(Optional.empty());
    private volatile boolean isFit = true;
    private int waitingBytes;
    private int waitingWrites;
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

    public void promiseWith(Promiser holder) {
        promiser = holder;
    }

    /** A hint. While this node catches up, its promises would be refused, so its own writes go to another relay. */
    public void setFit(boolean fit) {
        isFit = fit;
    }

    boolean isFit() {
        return isFit;
    }

    /** Never blocks, and never fails. */
    public CompletableFuture<Outcome> relay(Holders holders, long ballot, Proposal proposal) {
        CompletableFuture<Optional<Promise>> promised;
        try {
            promised = promiser.promise(holders, proposal.getKey(), ballot);
        } catch (RuntimeException refusal) {
            return DECLINED;
        }
        return promised.exceptionally(_ -> Optional.empty())
                .thenCompose(promise ->
                        promise.isPresent() && !promise.get().others().isEmpty()
                                ? enqueue(holders, ballot, proposal, promise.get())
                                : DECLINED);
    }

    private CompletableFuture<Outcome> enqueue(Holders holders, long ballot, Proposal proposal, Promise promise) {
        CompletableFuture<Outcome> outcome;
        List<RelayedBatch> due = List.of();
        synchronized (this) {
            outcome = waiting.computeIfAbsent(promise.others(), others -> new RelayedBatch(peers, others))
                    .add(holders, ballot, proposal, promise.floor());
            waitingBytes += proposal.getSerializedSize();
            waitingWrites++;
            long waitNanos = nextSendNanos - System.nanoTime();
            if (isEnough() || (!timed && (waitNanos <= 0 || hasLoneWriter()))) {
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

    /** While more are on their way than wait here, the holders have work, and smaller messages would only add to it. */
    private boolean isEnough() {
        return waitingBytes >= ENOUGH_BYTES
                || (waitingWrites >= ENOUGH_WRITES * waiting.size() && waitingWrites >= undecided.get());
    }

    /** Such a writer has nobody to share a message with, and is not held up. */
    private boolean hasLoneWriter() {
        return singlesInARow == SINGLES_OF_LONE_WRITER
                && lastSent.getFirst().lastOutcome().isDone();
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
        for (RelayedBatch batch : lastSent) {
            undecided.addAndGet(batch.size());
            var _ = batch.lastOutcome().thenRun(() -> undecided.addAndGet(-batch.size()));
        }
        waiting.clear();
        waitingBytes = 0;
        waitingWrites = 0;
        nextSendNanos = System.nanoTime() + gapNanos;
        return lastSent;
    }
}
