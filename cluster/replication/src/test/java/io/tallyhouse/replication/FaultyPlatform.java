package io.tallyhouse.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.platform.SystemPlatform;
import io.tallyhouse.runtime.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Real threads that a test can hold still, and a wall clock that it can step. */
final class FaultyPlatform implements Platform {
    /** Holds back tasks while shut. */
    static final class Gate {
        private static final int TASKS = 1000;
        private final Semaphore permits = new Semaphore(TASKS, true);
        private boolean shut;

        /** Waits for the tasks that are running. */
        synchronized void shut() {
            if (!shut) {
                permits.acquireUninterruptibly(TASKS);
            }
            shut = true;
        }

        synchronized void open() {
            if (shut) {
                permits.release(TASKS);
            }
            shut = false;
        }

        Runnable guard(Runnable task) {
            return () -> {
                permits.acquireUninterruptibly();
                try {
                    task.run();
                } finally {
                    permits.release();
                }
            };
        }
    }

    final Gate loops = new Gate();
    final Gate applies = new Gate();
    final Gate syncs = new Gate();
    final Gate reads = new Gate();
    final AtomicLong wallOffsetMs = new AtomicLong();
    final AtomicLong skippedNanos = new AtomicLong();
    volatile Executor longQueries = query -> queries().execute(query);
    volatile boolean dropsTimers;
    volatile Duration syncDelay = Duration.ZERO;
    volatile Duration diskWorkDelay = Duration.ZERO;
    private final Platform real;

    private final long filesId;

    FaultyPlatform(Settings settings, long filesId) {
        this.filesId = filesId;
        real = new SystemPlatform(settings, InstantSource.system());
    }

    @Override
    public Loop loop(int group) {
        Loop loop = real.loop(group);
        return new Loop() {
            @Override
            public void execute(Runnable task) {
                loop.execute(loops.guard(task));
            }

            @Override
            public void schedule(Runnable task, Duration delay) {
                if (!dropsTimers) {
                    loop.schedule(loops.guard(task), delay);
                }
            }
        };
    }

    @Override
    public Executor logWriter() {
        return task -> real.logWriter().execute(syncs.guard(() -> {
            Uninterruptibles.sleepUninterruptibly(syncDelay);
            task.run();
        }));
    }

    @Override
    public Executor disk() {
        return task -> real.disk().execute(syncs.guard(() -> {
            Uninterruptibles.sleepUninterruptibly(diskWorkDelay);
            task.run();
        }));
    }

    @Override
    public Executor appliers() {
        return task -> real.appliers().execute(applies.guard(task));
    }

    @Override
    public Executor backgroundAppliers() {
        return task -> real.backgroundAppliers().execute(applies.guard(task));
    }

    @Override
    public Executor queries() {
        return task -> real.queries().execute(reads.guard(task));
    }

    @Override
    public Executor longQueries(int tenant) {
        return longQueries;
    }

    @Override
    public long nanoTime() {
        return real.nanoTime() + skippedNanos.get();
    }

    @Override
    public long wallTimeMs() {
        return real.wallTimeMs() + wallOffsetMs.get();
    }

    @Override
    public long identityOf(Path file) {
        return filesId;
    }

    @Override
    public long randomLong() {
        return real.randomLong();
    }

    @Override
    public void close() {
        real.close();
    }
}
