package io.tallyhouse.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Work that repeats beside a timed run. A failure is kept for the report, and the work goes on. */
public final class Background {
    private static final int LISTED_FAILURES = 10;
    private static final Duration AFTER_FAILURE = Duration.ofMillis(500);

    @FunctionalInterface
    public interface Step {
        void run() throws IOException;
    }

    public record Tally(long done, long failed, List<String> failures) {
        @Override
        public String toString() {
            return "%d done, %d failed%s".formatted(done, failed, failures.isEmpty() ? "" : ": " + failures.getFirst());
        }
    }

    private static final class Counts {
        private long done;
        private long failed;
        private final List<String> failures = new ArrayList<>();
    }

    private final CountDownLatch stopping = new CountDownLatch(1);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Counts> counts = new TreeMap<>();

    public void repeat(String name, int copies, Step step) {
        for (int copy = 0; copy < copies; copy++) {
            threads.execute(() -> {
                while (stopping.getCount() > 0) {
                    try {
                        step.run();
                        count(name, null);
                    } catch (IOException | RuntimeException failed) {
                        count(name, failed);
                        pause(AFTER_FAILURE);
                    }
                }
            });
        }
    }

    /** Ends early when the run does. */
    public void pause(Duration time) {
        var _ = Uninterruptibles.awaitUninterruptibly(stopping, time);
    }

    /** Waits for the steps that are under way. */
    public Map<String, Tally> stop() {
        stopping.countDown();
        threads.close();
        Map<String, Tally> tallies = new TreeMap<>();
        counts.forEach((name, count) -> tallies.put(name, new Tally(count.done, count.failed, count.failures)));
        return tallies;
    }

    private synchronized void count(String name, @Nullable Exception failure) {
        Counts count = counts.computeIfAbsent(name, _ -> new Counts());
        if (failure == null) {
            count.done++;
        } else if (count.failed++ < LISTED_FAILURES) {
            count.failures.add(failure.toString());
        }
    }
}
