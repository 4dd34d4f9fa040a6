package io.tallyhouse.worker.parquet;

import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Rehearsal;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Child processes with a small heap, which read each file before the worker does. Parquet's decoders allocate whatever
 * a length in the file says, so one damaged byte could otherwise end this node, and then each node that took over.
 */
public final class Understudies implements AutoCloseable {
    private static final long MIN_HEAP_BYTES = 96 << 20;
    private static final long MAX_HEAP_BYTES = 512 << 20;

    /** What fits in an understudy's heap is then let into ours, on every thread at once, up to this share. */
    private static final int HEAP_DIVISOR = 4;

    private final long heapBytes;
    private final Deque<Understudy> idle = new ArrayDeque<>();
    private boolean closed;

    /** Starts a process only when one is needed, so there are never more than there are threads. */
    public Understudies(int threads) {
        this.heapBytes =
                Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / threads, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
    }

    /** Throws {@link UnreadableFileException} if the reading fails, or ends the process that tries it. */
    void rehearse(TableLayout layout, Rehearsal.Builder rehearsal, StoreInput input, Runnable keepAlive) {
        Understudy understudy = takeIdle(layout);
        if (understudy == null) {
            understudy = Understudy.start(heapBytes);
        }
        try {
            understudy.rehearse(layout, rehearsal, input, keepAlive);
        } finally {
            putBack(understudy);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        idle.forEach(Understudy::end);
        idle.clear();
    }

    private synchronized @Nullable Understudy takeIdle(TableLayout layout) {
        idle.removeIf(understudy -> !understudy.isReady());
        Understudy best =
                idle.stream().filter(each -> each.knows(layout)).findFirst().orElse(idle.peekLast());
        idle.remove(best);
        return best;
    }

    private synchronized void putBack(Understudy understudy) {
        if (closed || !understudy.isReady()) {
            understudy.end();
        } else {
            idle.addFirst(understudy);
        }
    }
}
