package io.tallyhouse.torture.check;

import io.tallyhouse.torture.history.Span;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest number that any finished request has shown, as time passes. */
final class HighWater {
    /** Values rise with the keys. */
    private final NavigableMap<Long, Long> byEndUs = new TreeMap<>();

    void note(Span span, long value) {
        if (value > before(span.endUs() + 1)) {
            byEndUs.put(span.endUs(), value);
            var later = byEndUs.tailMap(span.endUs(), false).values().iterator();
            while (later.hasNext() && later.next() <= value) {
                later.remove();
            }
        }
    }

    long before(long timeUs) {
        Map.Entry<Long, Long> last = byEndUs.lowerEntry(timeUs);
        return last == null ? 0 : last.getValue();
    }
}
