package io.tallyhouse.replication.platform;

import com.google.common.hash.Hashing;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.ThreadStarts;
import io.tallyhouse.runtime.priority.LongWorkPriority;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real threads and clocks. */
public final class SystemPlatform implements Platform {
    private static final Logger LOG = LoggerFactory.getLogger(SystemPlatform.class);
    private static final int DISK_THREADS = 8;
    private static final int MOST_POOL_THREADS = Short.MAX_VALUE;
    /** For good, since a thread that a yielding one starts would yield too. */
    private static final Duration KEPT_IDLE = Duration.ofDays(36_500);

    /** Its thread starts only if it is used. */
    private final ScheduledExecutorService ownLoopThread = Executors.newSingleThreadScheduledExecutor(threads("raft"));

    private final ThreadLoop loop;
    private final ExecutorService logWriter = pool("log-writer", 1, Scheduling.PROMPT);
    private final ExecutorService disk = pool("replica-disk", DISK_THREADS, Scheduling.PATIENT);
    private final ExecutorService retries = pool("leader-retries", 1, Scheduling.PATIENT);
    private final ExecutorService appliers;
    private final ExecutorService backgroundAppliers;
    private final ExecutorService yieldingAppliers;
    private final ExecutorService queries;
    private final Scheduler scheduler;
    private final SecureRandom random = new SecureRandom();
    private final InstantSource wallClock;

    public SystemPlatform(Settings settings, InstantSource wallClock) {
        this(settings, wallClock, Optional.empty(), new Scheduler());
    }

    /** @param raftThread the thread of the Raft connections, which then runs the groups too */
    public SystemPlatform(
            Settings settings,
            InstantSource wallClock,
            Optional<ScheduledExecutorService> raftThread,
            Scheduler scheduler) {
        this.scheduler = scheduler;
        this.loop = new ThreadLoop(raftThread.orElse(ownLoopThread));
        loop.execute(Scheduling::goFirst);
        logWriter.execute(Scheduling::goFirst);
        // A thread that is busier is woken less often, and finds more of its code and rows still in the cache.
        int threads = Math.min(
                settings.get(ReplicationSettings.THREADS),
                Math.max(2, Runtime.getRuntime().availableProcessors() / 2));
        this.appliers = warmPool("applier", threads, Scheduling::goFirst);
        this.backgroundAppliers = warmPool("follower-applier", threads, () -> LongWorkPriority.enlist(false));
        this.yieldingAppliers = warmPool("low-follower-applier", threads, () -> LongWorkPriority.enlist(true));
        this.queries = warmPool("group-query", threads, Scheduling.PROMPT::applyToThisThread);
        this.wallClock = wallClock;
    }

    @Override
    public Loop loop(int group) {
        return loop;
    }

    @Override
    public Executor logWriter() {
        return logWriter;
    }

    @Override
    public Executor disk() {
        return disk;
    }

    @Override
    public Executor appliers() {
        return unlessClosed(appliers);
    }

    @Override
    public Executor backgroundAppliers() {
        return unlessClosed(LongWorkPriority.yields() ? yieldingAppliers : backgroundAppliers);
    }

    @Override
    public Executor queries() {
        return unlessClosed(queries);
    }

    @Override
    public Executor longQueries(int tenant) {
        return query -> scheduler
                .threads(new WorkLine(tenant, WorkLine.SHARD_QUERY))
                .newThread(query)
                .start();
    }

    @Override
    public Executor retries() {
        return retries;
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallTimeMs() {
        return wallClock.millis();
    }

    /** A device's number can change at a reboot, and a deleted file's inode can go to its copy. */
    @Override
    public long identityOf(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
        return Hashing.farmHashFingerprint64()
                        .hashUnencodedChars(attributes.get("ino") + " " + attributes.get("creationTime"))
                        .asLong()
                | 1;
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public void close() {
        loop.close();
        ownLoopThread.shutdownNow();
        retries.close();
        appliers.close();
        backgroundAppliers.close();
        yieldingAppliers.close();
        queries.close();
        disk.close();
        logWriter.close();
    }

    /** The queues need no bound of their own: whoever submits work has already counted its bytes. */
    private static ExecutorService pool(String name, int size, Scheduling scheduling) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                size,
                size,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                scheduling.threads(threads(name)),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.prestartAllCoreThreads();
        return pool;
    }

    /** This kind of pool wakes the thread that slept last, whose caches are still warm. */
    private static ExecutorService warmPool(String name, int size, Runnable setPriority) {
        ForkJoinPool.ForkJoinWorkerThreadFactory named = pool -> new ForkJoinWorkerThread(pool) {
            @Override
            protected void onStart() {
                setName(name + "-" + getPoolIndex());
                setPriority.run();
            }
        };
        ForkJoinPool pool = new ForkJoinPool(
                size,
                named,
                (_, problem) -> LOG.error("A {} task failed", name, problem),
                true,
                size,
                MOST_POOL_THREADS,
                1,
                null,
                KEPT_IDLE.toDays(),
                TimeUnit.DAYS);
        ThreadStarts.startAll(pool);
        return pool;
    }

    private static Executor unlessClosed(ExecutorService pool) {
        return task -> {
            try {
                pool.execute(task);
            } catch (RejectedExecutionException closed) {
                LOG.debug("Dropping a task that came after the stop");
            }
        };
    }

    private static ThreadFactory threads(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }

    private static final class ThreadLoop implements Loop {
        private final ScheduledExecutorService thread;
        private final Executor unlessStopped;
        private volatile boolean closed;

        ThreadLoop(ScheduledExecutorService thread) {
            this.thread = thread;
            this.unlessStopped = unlessClosed(thread);
        }

        @Override
        public void execute(Runnable task) {
            unlessStopped.execute(() -> run(task));
        }

        @Override
        public void schedule(Runnable task, Duration delay) {
            try {
                var _ = thread.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException stopped) {
                LOG.debug("Dropping a timer that came after the stop");
            }
        }

        /** The thread may be another's, so it only stops running our tasks. */
        void close() {
            if (!closed && !thread.isShutdown()) {
                CompletableFuture.runAsync(() -> closed = true, thread).join();
            }
        }

        private void run(Runnable task) {
            try {
                if (!closed) {
                    task.run();
                }
            } catch (RuntimeException | Error problem) {
                LOG.error("A group's task failed", problem);
            }
        }
    }
}
