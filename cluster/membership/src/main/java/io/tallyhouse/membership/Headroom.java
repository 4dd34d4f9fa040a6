package io.tallyhouse.membership;

import java.util.HashMap;
import java.util.Map;

/** Tells whether this node has time to spare, by comparing each probe with its own best. One thread uses it. */
final class Headroom {
    private static final int TIMES_ITS_BEST = 2;

    /** Timers are no more exact than this. */
    private static final long SLACK_US = 2_000;

    private final Map<String, Long> bestUs = new HashMap<>();

    boolean isShownBy(Map<String, Long> latenessUs) {
        boolean prompt = !latenessUs.isEmpty();
        for (Map.Entry<String, Long> probe : latenessUs.entrySet()) {
            // Zero is no measurement: the first probe has not begun.
            long best = bestUs.merge(
                    probe.getKey(), probe.getValue() > 0 ? probe.getValue() : Integer.MAX_VALUE, Math::min);
            prompt &= probe.getValue() <= TIMES_ITS_BEST * best + SLACK_US;
        }
        return prompt;
    }
}
