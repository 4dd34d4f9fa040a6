package io.tallyhouse.gateway.http;

import io.tallyhouse.model.Failure;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of the requests in progress, and keeps any one caller from taking it all. */
final class MemoryBudget {
    /** A caller may hold this many times what is left, so however many are heavy, there is room for a lighter one. */
    private static final int HELD_PER_FREE = 3;

    private final long totalBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Map<Integer, Long> usedByCaller = new ConcurrentHashMap<>();

    MemoryBudget(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    void take(int caller, long bytes) {
        long byCaller = usedByCaller.merge(caller, bytes, Long::sum);
        long freeBytes = totalBytes - usedBytes.addAndGet(bytes);
        if (byCaller > Math.min(shareBytes(), HELD_PER_FREE * freeBytes)) {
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
