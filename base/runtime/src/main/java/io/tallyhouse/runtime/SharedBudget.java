package io.tallyhouse.runtime;

import io.tallyhouse.model.Failure;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds a node's use of something, such as memory or threads, and keeps any one caller from taking it all. */
public final class SharedBudget {
    /** A caller may hold this many times what is left, so however many are heavy, there is room for a lighter one. */
    private static final int HELD_PER_FREE = 3;

    private final long total;
    private final long share;
    private final String refusal;
    private final AtomicLong used = new AtomicLong();
    private final Map<Integer, Long> usedByCaller = new ConcurrentHashMap<>();

    /** @param share the most that one caller may hold */
    public SharedBudget(long total, long share, String refusal) {
        this.total = total;
        this.share = share;
        this.refusal = refusal;
    }

    /** The smallest budget in which a lone caller can have its whole share. */
    public static SharedBudget withShare(long share, String refusal) {
        return new SharedBudget(share + Math.ceilDiv(share, HELD_PER_FREE), share, refusal);
    }

    /** Fails with {@code UNAVAILABLE}, and takes nothing, if there is no room. */
    public void take(int caller, long amount) {
        long byCaller = usedByCaller.merge(caller, amount, Long::sum);
        // An amount that does not fit must not be counted even for a moment, or it would get others refused.
        long before = used.getAndUpdate(all -> fits(byCaller, total - all - amount) ? all + amount : all);
        if (!fits(byCaller, total - before - amount)) {
            uncount(caller, amount);
            throw Failure.UNAVAILABLE.because(refusal);
        }
    }

    /** Fails as {@link #take} would, and keeps nothing. */
    public void requireRoom(int caller, long amount) {
        if (!fits(usedBy(caller) + amount, total - used.get() - amount)) {
            throw Failure.UNAVAILABLE.because(refusal);
        }
    }

    public void giveBack(int caller, long amount) {
        used.addAndGet(-amount);
        uncount(caller, amount);
    }

    public long share() {
        return share;
    }

    public long used() {
        return used.get();
    }

    public long usedBy(int caller) {
        return usedByCaller.getOrDefault(caller, 0L);
    }

    private void uncount(int caller, long amount) {
        usedByCaller.computeIfPresent(caller, (_, held) -> held == amount ? null : held - amount);
    }

    private boolean fits(long byCaller, long free) {
        return byCaller <= Math.min(share, HELD_PER_FREE * free);
    }
}
