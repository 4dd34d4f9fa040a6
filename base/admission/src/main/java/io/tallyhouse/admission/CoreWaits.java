package io.tallyhouse.admission;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long the threads that do short work wait for a core once they can run, as Linux counts it. On other systems they
 * never seem to wait.
 */
final class CoreWaits {
    /** Waking an idle core takes tens of microseconds, and waiting behind another thread takes milliseconds. */
    private static final long CROWDED_NANOS_PER_WAKE = 250_000;
    /** With fewer wake-ups, one unlucky wait would decide. */
    private static final int FEWEST_WAKES = 16;

    /** Reading a thread's count costs microseconds, and a few threads speak for all. */
    private static final int MOST_THREADS = 8;

    private static final Splitter FIELDS = Splitter.on(' ').trimResults();

    private record Count(long waitedNanos, long wakes) {}

    private final Map<Path, Count> counts = new ConcurrentHashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // A node has one of these.
    private final ThreadLocal<Boolean> isWatched = ThreadLocal.withInitial(this::beginWatching);

    private volatile Count total = new Count(0, 0);

    void watchThisThread() {
        if (!Thread.currentThread().isVirtual()) {
            var _ = isWatched.get();
        }
    }

    /** Whether they have waited long since the last call. One thread at a time calls it. */
    boolean wereLong() {
        long waitedNanos = 0;
        long wakes = 0;
        for (Map.Entry<Path, Count> thread : Map.copyOf(counts).entrySet()) {
            try {
                Count now = read(thread.getKey());
                Count before = thread.getValue();
                counts.put(thread.getKey(), now);
                waitedNanos += now.waitedNanos() - before.waitedNanos();
                wakes += now.wakes() - before.wakes();
            } catch (IOException ended) {
                counts.remove(thread.getKey());
            }
        }
        total = new Count(total.waitedNanos() + waitedNanos, total.wakes() + wakes);
        return waitedNanos > CROWDED_NANOS_PER_WAKE * Math.max(FEWEST_WAKES, wakes);
    }

    double waitedNanos() {
        return (double) total.waitedNanos();
    }

    long wakes() {
        return total.wakes();
    }

    private boolean beginWatching() {
        try {
            Path file = Path.of("/proc/thread-self/schedstat").toRealPath();
            return counts.size() < MOST_THREADS && counts.put(file, read(file)) == null;
        } catch (IOException notLinux) {
            return false;
        }
    }

    private static Count read(Path file) throws IOException {
        List<String> fields = FIELDS.splitToList(Files.readString(file));
        return new Count(Long.parseLong(fields.get(1)), Long.parseLong(fields.get(2)));
    }
}
