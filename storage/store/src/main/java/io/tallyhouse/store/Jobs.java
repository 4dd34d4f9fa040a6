package io.tallyhouse.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Scheduling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work, each job on a thread of its own so that a long one delays no other. */
public final class Jobs implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
    /** Partners restart and start at different times; only a job that stays stuck is news. */
    private static final Duration QUIET_FOR = Duration.ofSeconds(5);

    @FunctionalInterface
    interface Job {
        void run() throws IOException;
    }

    private final Map<String, Thread> threads = new ConcurrentHashMap<>();
    private volatile boolean closed;

    synchronized void repeat(String name, Duration pause, Job job) {
        if (!closed) {
            Thread thread = Thread.ofPlatform().name("store-" + name).daemon().unstarted(() -> loop(name, pause, job));
            threads.put(name, thread);
            thread.start();
        }
    }

    /** Returns once the job has ended. */
    public void stop(String name) {
        Thread thread = threads.remove(name);
        if (thread != null) {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        threads.values().forEach(Thread::interrupt);
        threads.keySet().forEach(this::stop);
    }

    private boolean isWanted(String name) {
        return !closed && threads.containsKey(name);
    }

    private void loop(String name, Duration pause, Job job) {
        Scheduling.PATIENT.applyToThisThread();
        long workedAtNanos = System.nanoTime();
        boolean reported = false;
        while (isWanted(name)) {
            try {
                job.run();
                workedAtNanos = System.nanoTime();
                reported = false;
            } catch (IOException | RuntimeException | Error problem) {
                boolean expected = problem instanceof RequestException;
                if (isWanted(name)
                        && !reported
                        && (!expected || System.nanoTime() - workedAtNanos > QUIET_FOR.toNanos())) {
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
