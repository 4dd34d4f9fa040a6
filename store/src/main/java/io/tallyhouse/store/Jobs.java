package io.tallyhouse.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work, each job on a thread of its own so that a long one delays no other. */
final class Jobs implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
    /** Partners restart and start at different times; only a job that stays stuck is news. */
    private static final Duration QUIET_FOR = Duration.ofSeconds(5);

    @FunctionalInterface
    interface Job {
        void run() throws IOException;
    }

    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean closed;

    void repeat(String name, Duration pause, Job job) {
        threads.add(Thread.ofPlatform().name("store-" + name).daemon().start(() -> loop(name, pause, job)));
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private void loop(String name, Duration pause, Job job) {
        long workedAtNanos = System.nanoTime();
        boolean reported = false;
        while (!closed) {
            try {
                job.run();
                workedAtNanos = System.nanoTime();
                reported = false;
            } catch (IOException | RuntimeException problem) {
                boolean expected = problem instanceof RequestException;
                if (!closed && !reported && (!expected || System.nanoTime() - workedAtNanos > QUIET_FOR.toNanos())) {
                    LOG.warn(
                            "The store's {} job keeps trying: {}",
                            name,
                            problem.getMessage(),
                            expected ? null : problem);
                    reported = true;
                }
            }
            LockSupport.parkNanos(pause.toNanos());
        }
    }
}
