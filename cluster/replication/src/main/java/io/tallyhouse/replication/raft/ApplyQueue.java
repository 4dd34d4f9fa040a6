package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Entry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a group's committed entries in order, off the loop, so that no vote or acknowledgement waits for rows. Nobody
 * waits for a follower's rows either, so its entries gather and are applied in runs, while the code is in the cache.
 * Thread-safe.
 */
final class ApplyQueue {
    private static final long RUN_BYTES = 256 << 10;
    private static final long MAX_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 256;
    private static final Duration GATHERING = Duration.ofMillis(200);
    private static final long BEHIND_BYTES = 4 * RUN_BYTES;
    private static final Duration BEHIND = Duration.ofSeconds(1);
    private static final Duration STALL = Duration.ofSeconds(2);

    private record Committed(Entry entry, long bytes, long addedNanos, CompletableFuture<List<ByteString>> replies) {}

    private final GroupContext context;
    private final RowStore rows;
    private final Runnable onApplied;
    private final Consumer<Throwable> onFailure;
    /** An entry stays here until it has been applied. */
    private final Deque<Committed> waiting = new ArrayDeque<>();

    private long bytes;
    private long progressNanos;
    /** Someone waits for the newest entry. */
    private boolean urgent;

    private boolean timed;
    private boolean running;
    private boolean closed;

    /** The callbacks run on an applying thread. */
    ApplyQueue(GroupContext context, RowStore rows, Runnable onApplied, Consumer<Throwable> onFailure) {
        this.context = context;
        this.rows = rows;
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
            if (!awaited && !timed) {
                timed = true;
                context.loop().schedule(this::endGathering, GATHERING);
            }
        }
        startIfDue(RUN_BYTES);
        return committed.replies();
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
            timed = running && !closed;
            if (timed) {
                context.loop().schedule(this::endGathering, GATHERING);
            }
        }
        startIfDue(0);
    }

    private void startIfDue(long enoughBytes) {
        Executor threads;
        synchronized (this) {
            if (running || closed || waiting.isEmpty() || (!urgent && bytes < enoughBytes)) {
                return;
            }
            running = true;
            progressNanos = context.platform().nanoTime();
            threads =
                    urgent ? context.platform().appliers() : context.platform().backgroundAppliers();
        }
        threads.execute(this::run);
    }

    /** One turn takes only what was waiting, so that a busy group cannot keep a thread from the others. */
    private void run() {
        try {
            for (int left = size(); left > 0; left--) {
                Committed next = first();
                if (next == null) {
                    return;
                }
                List<ByteString> replies = rows.apply(next.entry(), context.machine());
                applied(next);
                next.replies().complete(replies);
                onApplied.run();
                rows.storeIfFull();
            }
        } catch (RuntimeException | Error problem) {
            close();
            onFailure.accept(problem);
        }
        synchronized (this) {
            running = false;
        }
        startIfDue(RUN_BYTES);
    }

    private synchronized @Nullable Committed first() {
        return closed ? null : waiting.peek();
    }

    private synchronized void applied(Committed committed) {
        waiting.remove();
        bytes -= committed.bytes();
        progressNanos = context.platform().nanoTime();
    }
}
