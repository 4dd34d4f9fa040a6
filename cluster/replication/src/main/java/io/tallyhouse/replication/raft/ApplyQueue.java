package io.tallyhouse.replication.raft;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.rows.UnstoredRun;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.RowChanges;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a group's committed entries in order, off the loop, so that no vote or acknowledgement waits for rows. Nobody
 * waits for a follower's rows either, so its entries gather until {@link SharedRows its leader's rows} come, or are applied in
 * runs, while the code is in the cache. Thread-safe.
 */
final class ApplyQueue {
    /** Twice what a leader stores at once. */
    private static final long RUN_BYTES = 512 << 10;

    private static final long MAX_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 256;
    private static final Duration GATHERING = Duration.ofMillis(200);
    private static final Duration TURN = Duration.ofMillis(20);
    private static final long BEHIND_BYTES = 2 * RUN_BYTES;
    private static final Duration BEHIND = Duration.ofSeconds(1);
    private static final Duration STALL = Duration.ofSeconds(2);

    private record Committed(Entry entry, long bytes, long addedNanos, CompletableFuture<List<ByteString>> replies) {}

    private final GroupContext context;
    private final RowStore rows;
    private final SharedRows shared;
    private final Counter takenEntries;
    private final Runnable onApplied;
    private final Consumer<Throwable> onFailure;
    /** An entry stays here until it has been applied. */
    private final Deque<Committed> waiting = new ArrayDeque<>();

    private long bytes;
    private long progressNanos;
    /** Entries up to this one gather no longer. */
    private long dueThrough;
    /** Someone waits for the newest entry. */
    private boolean urgent;

    private boolean timed;
    private boolean running;
    private boolean closed;

    /** The callbacks run on an applying thread. */
    ApplyQueue(GroupContext context, RowStore rows, Runnable onApplied, Consumer<Throwable> onFailure) {
        this.context = context;
        this.rows = rows;
        this.shared = new SharedRows(context);
        this.takenEntries = context.metrics().counter("replication.entries.taken");
        this.onApplied = onApplied;
        this.onFailure = onFailure;
    }

    /** The replies to the entry's commands; they never come if the queue is closed first. */
    CompletableFuture<List<ByteString>> add(Entry entry, boolean awaited) {
        Committed committed = new Committed(
                entry,
                (long) entry.getSerializedSize() + OVERHEAD_BYTES,
                context.platform().nanoTime(),
                new CompletableFuture<>());
        synchronized (this) {
            waiting.add(committed);
            bytes += committed.bytes();
            urgent = awaited;
            if (awaited || bytes >= RUN_BYTES) {
                dueThrough = entry.getIndex();
            }
            if (!awaited && !timed) {
                timed = true;
                context.loop().schedule(this::endGathering, GATHERING);
            }
        }
        startIfDue();
        return committed.replies();
    }

    /** They may come before this replica knows that their entries are committed. */
    void offer(RowChanges changes) {
        shared.add(changes);
        startIfDue();
    }

    /** Completes once every entry so far has been applied. */
    synchronized CompletableFuture<?> caughtUp() {
        return waiting.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : waiting.getLast().replies();
    }

    synchronized int size() {
        return waiting.size();
    }

    /** The rows are so far behind that no more entries should be taken. */
    synchronized boolean isBacklogged() {
        return bytes > MAX_BYTES;
    }

    /** More waits than gathering explains, as while the log is replayed after a start. */
    synchronized boolean isBehind() {
        return bytes > BEHIND_BYTES
                || (!waiting.isEmpty()
                        && context.platform().nanoTime() - waiting.getFirst().addedNanos() > BEHIND.toNanos());
    }

    /** The rows' disk hangs, or their threads are starved; another replica should lead. */
    synchronized boolean isStalled() {
        return running && context.platform().nanoTime() - progressNanos > STALL.toNanos();
    }

    /** What is left is in the log, and is applied when the rows are next opened. */
    synchronized void close() {
        closed = true;
    }

    /** Each group has a timer of its own. On a shared tick, all would want a core at the same moment. */
    private void endGathering() {
        synchronized (this) {
            timed = !waiting.isEmpty() && !closed;
            if (timed) {
                Duration left = (shared.areExpected() ? UnstoredRun.LONGEST_SHARED : GATHERING)
                        .minusNanos(context.platform().nanoTime()
                                - waiting.getFirst().addedNanos());
                if (!left.isPositive()) {
                    dueThrough = lastIndex();
                }
                context.loop().schedule(this::endGathering, left.isPositive() ? left : GATHERING);
            }
        }
        startIfDue();
    }

    private void startIfDue() {
        boolean awaited;
        long through;
        synchronized (this) {
            if (running || closed || waiting.isEmpty()) {
                return;
            }
            through = Math.max(dueThrough, shared.lastEnd(lastIndex()));
            if (through < waiting.getFirst().entry().getIndex()) {
                return;
            }
            running = true;
            progressNanos = context.platform().nanoTime();
            awaited = urgent;
        }
        Executor threads =
                awaited ? context.platform().appliers() : context.platform().backgroundAppliers();
        threads.execute(() -> run(awaited, through));
    }

    /**
     * One turn takes only what was due, so that a busy group cannot keep a thread from the others. A follower's is also
     * brief, since its thread may have a low priority, and by now the replica may lead or the cores be full.
     */
    private void run(boolean awaited, long through) {
        long beganNanos = context.platform().nanoTime();
        try {
            for (Committed next = first();
                    next != null
                            && next.entry().getIndex() <= through
                            && (awaited || context.platform().nanoTime() - beganNanos < TURN.toNanos());
                    next = first()) {
                if (!takeShared(next.entry().getIndex())) {
                    applied(next, rows.apply(next.entry(), context.machine()));
                    if (awaited) {
                        shared.storeAndSendIfFull(rows);
                    } else {
                        rows.storeIfFull();
                    }
                }
            }
        } catch (RuntimeException | Error problem) {
            close();
            onFailure.accept(problem);
        }
        synchronized (this) {
            running = false;
        }
        startIfDue();
    }

    private boolean takeShared(long index) {
        RowChanges changes = shared.reaching(index).orElse(null);
        List<Committed> run =
                changes == null ? List.of() : upTo(changes.getReached().getIndex());
        if (changes == null || run.isEmpty()) {
            return false;
        }
        Optional<List<List<ByteString>>> replies =
                rows.take(changes, Lists.transform(run, Committed::entry), context.machine());
        replies.ifPresent(each -> {
            takenEntries.increment(run.size());
            for (int entry = 0; entry < run.size(); entry++) {
                applied(run.get(entry), each.get(entry));
            }
        });
        return replies.isPresent();
    }

    /** Empty unless that entry is committed. */
    private synchronized List<Committed> upTo(long index) {
        return index > lastIndex()
                ? List.of()
                : waiting.stream()
                        .takeWhile(committed -> committed.entry().getIndex() <= index)
                        .toList();
    }

    private synchronized long lastIndex() {
        return waiting.getLast().entry().getIndex();
    }

    private synchronized @Nullable Committed first() {
        return closed ? null : waiting.peek();
    }

    private void applied(Committed committed, List<ByteString> replies) {
        synchronized (this) {
            waiting.remove();
            bytes -= committed.bytes();
            progressNanos = context.platform().nanoTime();
        }
        committed.replies().complete(replies);
        onApplied.run();
    }
}
