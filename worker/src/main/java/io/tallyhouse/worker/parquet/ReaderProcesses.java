package io.tallyhouse.worker.parquet;

import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.worker.parquet.proto.Cue;
import io.tallyhouse.worker.parquet.proto.ReadRequest;
import java.util.ArrayDeque;
import java.util.Deque;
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

    private final long heapBytes;
    private final Deque<ReaderProcess> idle = new ArrayDeque<>();
    private boolean closed;

    /** Starts a process only when one is needed, so there are never more than there are threads. */
    public ReaderProcesses(int threads) {
        this.heapBytes =
                Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / threads, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
    }

    /** Returns the last cue. Throws {@link UnreadableFileException} if the reading fails, or ends the process that tries it. */
    Cue read(TableLayout layout, ReadRequest.Builder request, ReaderProcess.Caller caller) {
        ReaderProcess reader = takeIdle(layout);
        if (reader == null) {
            reader = ReaderProcess.start(heapBytes);
        }
        try {
            return reader.read(layout, request, caller);
        } finally {
            putBack(reader);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        idle.forEach(ReaderProcess::end);
        idle.clear();
    }

    private synchronized @Nullable ReaderProcess takeIdle(TableLayout layout) {
        idle.removeIf(reader -> !reader.isReady());
        // The last one used is the likeliest to have its code compiled.
        ReaderProcess best =
                idle.stream().filter(each -> each.knows(layout)).findFirst().orElse(idle.peekFirst());
        idle.remove(best);
        return best;
    }

    private synchronized void putBack(ReaderProcess reader) {
        if (closed || !reader.isReady()) {
            reader.end();
        } else {
            idle.addFirst(reader);
        }
    }
}
