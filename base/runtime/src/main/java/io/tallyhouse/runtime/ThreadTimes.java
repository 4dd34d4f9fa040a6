package io.tallyhouse.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Linux's account of some threads' time on a core, and in the queue for one. Elsewhere it stays at zero. */
public final class ThreadTimes {
    private static final Splitter FIELDS = Splitter.on(' ').trimResults();

    /** @param wakes how often a thread was given a core */
    public record Count(long ranNanos, long waitedNanos, long wakes) {
        public static final Count ZERO = new Count(0, 0, 0);

        public Count plus(Count more) {
            return new Count(ranNanos + more.ranNanos, waitedNanos + more.waitedNanos, wakes + more.wakes);
        }

        private Count since(Count before) {
            return new Count(ranNanos - before.ranNanos, waitedNanos - before.waitedNanos, wakes - before.wakes);
        }
    }

    private final Map<Path, Count> counts = new ConcurrentHashMap<>();

    /** Only for a platform thread. */
    public boolean addThisThread() {
        try {
            Path file = Path.of("/proc/thread-self/schedstat").toRealPath();
            return counts.put(file, read(file)) == null;
        } catch (IOException notLinux) {
            return false;
        }
    }

    public int threads() {
        return counts.size();
    }

    /** The sum since the last call. One thread at a time calls it. */
    public Count take() {
        Count sum = Count.ZERO;
        for (Map.Entry<Path, Count> thread : Map.copyOf(counts).entrySet()) {
            try {
                Count now = read(thread.getKey());
                counts.put(thread.getKey(), now);
                sum = sum.plus(now.since(thread.getValue()));
            } catch (IOException ended) {
                counts.remove(thread.getKey());
            }
        }
        return sum;
    }

    private static Count read(Path file) throws IOException {
        List<String> fields = FIELDS.splitToList(Files.readString(file));
        return new Count(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1)), Long.parseLong(fields.get(2)));
    }
}
