package io.tallyhouse.store.disk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which packs are emptying by themselves, as during a large collection. Moving their objects would double the
 * writer's work just when it is busiest, for bytes that are about to go. Used by one thread.
 */
public final class DrainingPacks {
    /** A pack drains while it loses a hundredth of its bytes within this many looks, so none does for long. */
    private static final int LOOKS = 6;

    private static final int PARTS = 100;

    private record Mark(long liveBytes, int looksLeft) {}

    private Map<Long, Mark> marks = Map.of();

    public void look(List<Packs.Use> uses) {
        Map<Long, Mark> next = new HashMap<>();
        for (Packs.Use use : uses) {
            Mark last = marks.getOrDefault(use.pack(), new Mark(0, 0));
            next.put(
                    use.pack(),
                    last.liveBytes() - use.liveBytes() > use.bytes() / PARTS
                            ? new Mark(use.liveBytes(), LOOKS)
                            : new Mark(Math.max(last.liveBytes(), use.liveBytes()), Math.max(0, last.looksLeft() - 1)));
        }
        marks = next;
    }

    public boolean isDraining(Packs.Use use) {
        Mark mark = marks.get(use.pack());
        return use.liveBytes() > 0 && mark != null && mark.looksLeft() > 0;
    }
}
