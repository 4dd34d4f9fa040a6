package io.tallyhouse.replication.log;

import io.tallyhouse.replication.wire.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Group commit: whatever all groups append during one sync shares the next. Appending never waits for the disk. */
final class LogWriter {
    private static final long MAX_BACKLOG_BYTES = 64 << 20;

    /** Makes one frame durable. */
    @FunctionalInterface
    interface Sink {
        void store(long position, Frame frame) throws IOException;
    }

    private record Waiter(long position, Runnable task) {}

    private final Sink sink;
    private final Executor thread;
    private final Consumer<IOException> onFailure;
    private final Object syncLock = new Object();
    private Frame filling = new Frame();
    private Frame idle = new Frame();
    private List<Waiter> waiters = new ArrayList<>();
    private long fillingPosition;
    private boolean failed;
    private volatile long syncedEnd;
    private volatile boolean backlogged;

    LogWriter(long end, Sink sink, Executor thread, Consumer<IOException> onFailure) {
        this.fillingPosition = end;
        this.syncedEnd = end;
        this.sink = sink;
        this.thread = thread;
        this.onFailure = onFailure;
    }

    /** Returns the records' positions. They share a frame, so a crash keeps all or none. */
    long[] append(List<LogRecord> records) {
        long[] positions = new long[records.size()];
        boolean first;
        synchronized (this) {
            first = filling.isEmpty();
            for (int i = 0; i < positions.length; i++) {
                positions[i] = fillingPosition + filling.add(records.get(i));
            }
            backlogged = filling.size() > MAX_BACKLOG_BYTES;
        }
        if (first) {
            thread.execute(this::sync);
        }
        return positions;
    }

    /** Runs {@code task} once the record at {@code position} is durable: at once, or on the syncing thread. */
    void afterSync(long position, Runnable task) {
        if (position >= syncedEnd) {
            synchronized (this) {
                if (position >= syncedEnd) {
                    waiters.add(new Waiter(position, task));
                    return;
                }
            }
        }
        task.run();
    }

    long syncedEnd() {
        return syncedEnd;
    }

    boolean isBacklogged() {
        return backlogged;
    }

    /** Makes all appended records durable. After one failure it never succeeds: the kernel may have dropped pages. */
    boolean sync() {
        List<Waiter> due;
        synchronized (syncLock) {
            if (failed) {
                return false;
            }
            try {
                due = storeFrame();
            } catch (IOException problem) {
                failed = true;
                onFailure.accept(problem);
                return false;
            }
        }
        due.forEach(waiter -> waiter.task().run());
        return true;
    }

    private List<Waiter> storeFrame() throws IOException {
        Frame frame;
        long end;
        synchronized (this) {
            if (filling.isEmpty()) {
                return List.of();
            }
            frame = filling;
            filling = idle;
            idle = frame;
            fillingPosition += frame.size();
            end = fillingPosition;
            backlogged = false;
        }
        sink.store(end - frame.size(), frame);
        frame.reset();
        List<Waiter> due = new ArrayList<>();
        List<Waiter> later = new ArrayList<>();
        synchronized (this) {
            syncedEnd = end;
            waiters.forEach(waiter -> (waiter.position() < end ? due : later).add(waiter));
            waiters = later;
        }
        return due;
    }
}
