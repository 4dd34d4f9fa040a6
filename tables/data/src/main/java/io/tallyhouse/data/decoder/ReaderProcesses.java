package io.tallyhouse.data.decoder;

import io.tallyhouse.data.decoder.proto.Cue;
import io.tallyhouse.data.decoder.proto.ReadRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableLayout;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Child processes with a small heap, which decode Parquet for the worker. Parquet's decoders allocate whatever
 * a length in the file says, so one damaged byte could otherwise end this node, and then each node that took over.
 */
public final class ReaderProcesses implements AutoCloseable {
    private static final long MIN_HEAP_BYTES = 96 << 20;
    private static final long MAX_HEAP_BYTES = 512 << 20;

    /** Together their heaps are at most this fraction of ours. */
    private static final int HEAP_DIVISOR = 4;

    /** One process at a time may have this fraction of our heap, for files with pages as large as DuckDB's 100 MB. */
    private static final int ROOMY_HEAP_DIVISOR = 3;

    private static final long MIN_ROOMY_HEAP_BYTES = 384 << 20;
    private static final long MAX_ROOMY_HEAP_BYTES = 2L << 30;

    /** A new process takes seconds to get up to speed, so waiting this long for a busy one is the better bet. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** That a process is slow in its first seconds is no reason for another. */
    private static final Duration WARM_UP = Duration.ofSeconds(5);

    /** A job's next file follows within this, and another table's in between would make the process rebuild its decoders. */
    private static final Duration RESERVED = Duration.ofMillis(2);

    private record Idle(ReaderProcess reader, long sinceNanos) {}

    private final long heapBytes;
    private final boolean reserves;
    private final Lock roomy = new ReentrantLock(true);
    private final Deque<Idle> idle = new ArrayDeque<>();
    private int lent;
    private long lastStartNanos = System.nanoTime();
    private boolean closed;

    /** Starts a process only when one is needed, so there are never more than there are threads. */
    public ReaderProcesses(int threads) {
        this(threads, true);
    }

    private ReaderProcesses(int threads, boolean reserves) {
        this.reserves = reserves;
        this.heapBytes =
                Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / threads, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
    }

    /** For readings that no other of their table follows. Reserving a process after each would allow it under 500 a second. */
    public static ReaderProcesses forSingleFiles(int threads) {
        return new ReaderProcesses(threads, false);
    }

    /** Returns false if the reading ended the process that tried it. */
    boolean read(TableLayout layout, ReadRequest.Builder request, ReaderProcess.Caller caller) {
        ReaderProcess reader = borrow(layout);
        try {
            if (reader == null) {
                reader = ReaderProcess.start(heapBytes);
            }
            return reader.read(layout, request, caller);
        } finally {
            putBack(reader);
        }
    }

    /** For a reading that ended its process, in a new one with more memory. Returns false if it ended that too. */
    boolean readAgain(TableLayout layout, ReadRequest.Builder request, ReaderProcess.Caller caller) {
        try {
            while (!roomy.tryLock(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
                caller.accept(Cue.getDefaultInstance());
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("the worker is stopping");
        }
        ReaderProcess reader = null;
        try {
            reader = ReaderProcess.start(Math.clamp(
                    Runtime.getRuntime().maxMemory() / ROOMY_HEAP_DIVISOR, MIN_ROOMY_HEAP_BYTES, MAX_ROOMY_HEAP_BYTES));
            boolean survived = reader.read(layout, request, caller);
            if (!survived && reader.wasStopped()) {
                throw Failure.UNAVAILABLE.because("the process that was reading the file was stopped");
            }
            return survived;
        } finally {
            if (reader != null) {
                reader.end();
            }
            roomy.unlock();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        idle.forEach(each -> each.reader().end());
        idle.clear();
    }

    /** Null tells the caller to start one. Either way it must call {@link #putBack}. */
    private synchronized @Nullable ReaderProcess borrow(TableLayout layout) {
        long sinceNanos = System.nanoTime();
        while (true) {
            idle.removeIf(each -> !each.reader().isReady());
            long patienceNanos = patienceLeftNanos(sinceNanos);
            long freeBeforeNanos = System.nanoTime() - (reserves && patienceNanos > 0 ? RESERVED.toNanos() : 0);
            // The last one used is the likeliest to have its code compiled.
            Optional<Idle> best = idle.stream()
                    .filter(each -> each.reader().knows(layout))
                    .findFirst()
                    .or(() -> idle.stream()
                            .filter(each -> each.sinceNanos() - freeBeforeNanos <= 0)
                            .findFirst());
            if (best.isPresent()) {
                lent++;
                idle.remove(best.get());
                return best.get().reader();
            }
            if (idle.isEmpty() && (lent == 0 || patienceNanos <= 0)) {
                lent++;
                lastStartNanos = System.nanoTime();
                return null;
            }
            pause();
        }
    }

    /** Among jobs, waking for each file that is put back would cost more than looking this often. */
    private void pause() {
        try {
            TimeUnit.NANOSECONDS.timedWait(this, RESERVED.toNanos());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("the worker is stopping");
        }
    }

    private long patienceLeftNanos(long sinceNanos) {
        long nowNanos = System.nanoTime();
        return Math.max(PATIENCE.toNanos() - (nowNanos - sinceNanos), WARM_UP.toNanos() - (nowNanos - lastStartNanos));
    }

    private synchronized void putBack(@Nullable ReaderProcess reader) {
        lent--;
        if (reader == null) {
            return;
        }
        if (closed || !reader.isReady()) {
            reader.end();
        } else {
            idle.addFirst(new Idle(reader, System.nanoTime()));
            if (!reserves) {
                notifyAll();
            }
        }
    }
}
