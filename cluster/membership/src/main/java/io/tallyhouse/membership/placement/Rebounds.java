package io.tallyhouse.membership.placement;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps a group from being handed again and again to a node that does not keep it, as when the group's own load is
 * what makes that node give it up. One thread uses it.
 */
final class Rebounds {
    private static final Duration FIRST_WAIT = Duration.ofSeconds(5);
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);
    private static final int GROWTH = 3;

    /** A node that has kept a group for this long past the wait has shown that it can. */
    private static final Duration KEPT = Duration.ofMinutes(1);

    private record Handed(String node, long atNanos, Duration waitAfter) {
        boolean isWithin(Duration time, long nowNanos) {
            return nowNanos - atNanos < time.toNanos();
        }
    }

    private final Map<Integer, Handed> latest = new HashMap<>();

    boolean mayHand(int group, String node, long nowNanos) {
        Handed last = latest.get(group);
        return last == null || !last.node().equals(node) || !last.isWithin(last.waitAfter(), nowNanos);
    }

    void handed(int group, String node, long nowNanos) {
        Handed last = latest.get(group);
        Duration waitAfter = FIRST_WAIT;
        if (last != null
                && last.node().equals(node)
                && last.isWithin(last.waitAfter().plus(KEPT), nowNanos)) {
            waitAfter = Comparators.min(last.waitAfter().multipliedBy(GROWTH), LONGEST_WAIT);
        }
        latest.put(group, new Handed(node, nowNanos, waitAfter));
    }

    /** A node that stopped, or was slow, lost its groups for a reason that has its own pace of return. */
    void forget(Predicate<String> isExcused) {
        latest.values().removeIf(handed -> isExcused.test(handed.node()));
    }
}
