package io.tallyhouse.replication;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A number above every id that a group's counters issued before its last rebuild, also in commands that were lost.
 *
 * <p>It follows the wall clock much faster than any counter can, so it passes even an earlier floor that was lost with
 * those commands. A clock that is behind does no harm to the first floor, and a later one then rests on the one before.
 *
 * @param value zero if the group was never rebuilt; JavaScript can count this high until the year 2255
 * @param logTimeMs of the rebuild
 */
public record IdFloor(long value, long logTimeMs) {
    private static final IdFloor NONE = new IdFloor(0, 0);
    private static final long IDS_PER_WALL_MS = 1000;
    /** No one counter issues more. */
    private static final long MOST_ISSUED_PER_MS = 100;
    /** For the commands of a gap that a wrong clock hides. */
    private static final long MARGIN = 10_000_000;

    public static IdFloor of(byte @Nullable [] stored) {
        if (stored == null || stored.length == 0) {
            return NONE;
        }
        ByteBuffer fields = ByteBuffer.wrap(stored);
        return new IdFloor(fields.getLong(), fields.getLong());
    }

    /** Above every id that was issued by then. */
    public static long at(long wallTimeMs) {
        return wallTimeMs * IDS_PER_WALL_MS;
    }

    /** For {@link StateMachine#rebuilt}. */
    public IdFloor raised(Duration gap, LogPosition position) {
        long sinceMs = position.logTimeMs() - logTimeMs + Math.max(0, gap.toMillis());
        // The group's time stands still while the clock is behind it, and would give two rebuilds of one copy one
        // floor.
        long clockMs = position.wallTimeMs() + Math.min(0, gap.toMillis());
        long raised = Math.max(at(clockMs), value + sinceMs * MOST_ISSUED_PER_MS + MARGIN);
        return new IdFloor(raised, position.logTimeMs());
    }

    public byte[] toBytes() {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(value)
                .putLong(logTimeMs)
                .array();
    }

    /** What a counter issues after {@code last}. */
    public long next(long last) {
        return Math.max(last, value) + 1;
    }
}
