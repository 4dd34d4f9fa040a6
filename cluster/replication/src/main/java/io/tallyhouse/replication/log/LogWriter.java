package io.tallyhouse.replication.log;

import io.tallyhouse.replication.wire.LogRecord;
import io.tallyhouse.runtime.DiskHealth;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Group commit: whatever all groups append during one sync shares the next. Appending never waits for the disk. */
final class LogWriter {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
    private static final long MAX_BACKLOG_BYTES = 64 << 20;
    private static final long MAX_UNHURRIED_BYTES = 64 << 10;

    /** Makes one frame durable. */
    @FunctionalInterface
    interface Sink {
        void store(long position, LogFrame frame) throws IOException;
    }

    private record Waiter(long position, Runnable task) {}

    private final Sink sink;
    private final Executor thread;
    private final DiskHealth health;
    private final Object syncLock = new Object();
    private LogFrame filling = new LogFrame();
    private LogFrame storing = new LogFrame();
    private List<Waiter> waiters = new ArrayList<>();
    private long fillingPosition;
    /** A sync of the frame that is filling has been asked for. */
    private boolean hurried;

    private volatile boolean failing;
    private volatile long syncedEnd;
    private volatile boolean backlogged;

    LogWriter(long end, Sink sink, Executor thread, LongSupplier nanoTime) {
        this.health = new DiskHealth(nanoTime);
        this.fillingPosition = end;
        this.syncedEnd = end;
        this.sink = sink;
        this.thread = thread;
    }

    /** Returns the records' positions. They share a frame, so a crash keeps all or none. Only many start a sync. */
    long[] append(List<LogRecord> records) {
        long[] positions = new long[records.size()];
        boolean many;
        synchronized (this) {
            for (int i = 0; i < positions.length; i++) {
                positions[i] = fillingPosition + filling.add(records.get(i));
            }
            backlogged = filling.size() > MAX_BACKLOG_BYTES;
            many = filling.size() > MAX_UNHURRIED_BYTES;
        }
        if (many) {
            hurry();
        }
        return positions;
    }

    /** Has all that was appended synced soon. */
    void hurry() {
        synchronized (this) {
            if (hurried || filling.isEmpty()) {
                return;
            }
            hurried = true;
        }
        syncSoon();
    }

    /** Runs {@code task} once the record at {@code position} is durable: at once, or on the syncing thread. */
    void afterSync(long position, Runnable task) {
        if (position < syncedEnd || !addWaiter(position, task)) {
            task.run();
        } else if (isFilling(position)) {
            hurry();
        }
    }

    long syncedEnd() {
        return syncedEnd;
    }

    boolean isBacklogged() {
        return backlogged;
    }

    /** A sync that was asked for seconds ago has not ended. */
    boolean isStalled() {
        return health.isBad();
    }

    /** The last write or sync failed. */
    boolean isFailing() {
        return failing;
    }

    /** Makes all appended records durable. */
    void sync() throws IOException {
        List<Waiter> due = new ArrayList<>();
        try {
            synchronized (syncLock) {
                storeFrames(due);
            }
        } finally {
            due.forEach(waiter -> waiter.task().run());
        }
    }

    void syncSoon() {
        DiskHealth.Io asked = health.begin();
        thread.execute(() -> {
            try (asked) {
                sync();
            } catch (IOException problem) {
                LOG.debug("The shared log still cannot be written", problem);
            }
        });
    }

    private synchronized boolean addWaiter(long position, Runnable task) {
        return position >= syncedEnd && waiters.add(new Waiter(position, task));
    }

    private synchronized boolean isFilling(long position) {
        return position >= fillingPosition;
    }

    /** A frame that failed is written again whole, because the kernel may have dropped its pages. */
    private void storeFrames(List<Waiter> due) throws IOException {
        try {
            if (!storing.isEmpty()) {
                store(due);
            }
            if (takeFilled()) {
                store(due);
            }
            failing = false;
        } catch (IOException problem) {
            if (!failing) {
                LOG.warn("The shared log cannot be written, and will try again: {}", problem.toString());
            }
            failing = true;
            throw problem;
        }
    }

    private synchronized boolean takeFilled() {
        if (filling.isEmpty()) {
            return false;
        }
        LogFrame empty = storing;
        storing = filling;
        filling = empty;
        fillingPosition += storing.size();
        backlogged = false;
        hurried = false;
        return true;
    }

    private void store(List<Waiter> due) throws IOException {
        long end = syncedEnd + storing.size();
        sink.store(syncedEnd, storing);
        storing.reset();
        List<Waiter> later = new ArrayList<>();
        synchronized (this) {
            syncedEnd = end;
            waiters.forEach(waiter -> (waiter.position() < end ? due : later).add(waiter));
            waiters = later;
        }
    }
}
