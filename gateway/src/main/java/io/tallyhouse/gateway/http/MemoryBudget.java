package io.tallyhouse.gateway.http;

import io.tallyhouse.model.Failure;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of the requests in progress, and keeps any one caller from taking it all. */
final class MemoryBudget {
    /** The last eighth is for callers who hold little, so that a few heavy ones cannot keep the rest out. */
    private static final int RESERVE_SHARES = 8;

    private static final int LIGHT_SHARES = 1024;

    private final long totalBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Map<Integer, Long> usedByCaller = new ConcurrentHashMap<>();

    MemoryBudget(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    void take(int caller, long bytes) {
        long byCaller = usedByCaller.merge(caller, bytes, Long::sum);
        long ceilingBytes =
                byCaller <= totalBytes / LIGHT_SHARES ? totalBytes : totalBytes - totalBytes / RESERVE_SHARES;
        if (usedBytes.addAndGet(bytes) > ceilingBytes || byCaller > shareBytes()) {
            giveBack(caller, bytes);
            throw Failure.UNAVAILABLE.because("too many requests are in progress");
        }
    }

    /** For memory that is already in use, and cannot be refused. */
    void force(int caller, long bytes) {
        usedByCaller.merge(caller, bytes, Long::sum);
        usedBytes.addAndGet(bytes);
    }

    void giveBack(int caller, long bytes) {
        usedBytes.addAndGet(-bytes);
        usedByCaller.computeIfPresent(caller, (_, used) -> used == bytes ? null : used - bytes);
    }

    /** The most that one caller may hold. */
    long shareBytes() {
        return totalBytes / 2;
    }

    long usedBytes() {
        return usedBytes.get();
    }
}
