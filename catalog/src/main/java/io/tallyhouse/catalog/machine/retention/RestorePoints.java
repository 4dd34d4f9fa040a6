package io.tallyhouse.catalog.machine.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.tables.HeldRow;
import io.tallyhouse.catalog.protocol.tables.RestorePoint;
import io.tallyhouse.catalog.protocol.tables.RestorePointsRow;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The hourly and daily snapshots that outlive the default count. Each is held as if it had a tag. They are chosen just
 * before the count would expire them, so a table that never reaches the count has none, and most commits only compare
 * two ids. See journal/design/restore-points.md.
 */
public final class RestorePoints {
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /** Bounds the row, and what each load lists, however long the retention is. */
    private static final long LONGEST_AGE_MS = 366 * DAY_MS;

    /** A busy table is compacted within this time, and within this many appends. */
    private static final long COMPACTION_WAIT_MS = Duration.ofMinutes(15).toMillis();

    private static final int COMPACTION_WAIT_SNAPSHOTS = 160;

    private RestorePoints() {}

    /** Oldest first. The newest may still be retained. */
    public static List<RestorePoint> of(TableView table) {
        return stored(table).getPointsList();
    }

    /** Called before the count raises the floor. */
    static void chooseBelow(TableEdit table, long floor, long maxAgeMs, long keptFrom) {
        long from = table.snapshotIds()
                .next(Math.max(table.row.getPointsChosenThrough(), table.head().getFloor() - 1));
        if (from >= floor) {
            return;
        }
        long head = table.head().getSnapshotId();
        long nowMs = table.now.logTimeMs();
        RestorePointsRow.Builder points = stored(table).toBuilder();
        if (points.getNextHourlyMs() == 0) {
            points.setNextHourlyMs(timeMs(table, from) + HOUR_MS);
        }
        while (from < floor) {
            long dueMs = Longs.max(
                    points.getNextHourlyMs(),
                    Math.min(points.getNextDailyMs(), nowMs - DAY_MS),
                    nowMs - Math.min(maxAgeMs, LONGEST_AGE_MS));
            long current = SnapshotHistory.newestMatching(table, from + 1, head, id -> timeMs(table, id) < dueMs);
            if (current == head) {
                from = head;
            } else {
                long chosen = compactedSoonAfter(table, current, dueMs);
                add(table, points, chosen, dueMs);
                from = table.snapshotIds().next(chosen);
            }
        }
        table.row.setPointsChosenThrough(from - 1);
        table.put(table.key(RowKind.RESTORE_POINTS), points.build());
        expire(table, maxAgeMs, keptFrom);
    }

    /**
     * A point's age counts as any snapshot's does, so it keeps no deleted row for longer than the retention says.
     *
     * @param keptFrom the oldest snapshot that the table's minimum keeps at any age; later commits raise it
     */
    static void expire(TableEdit table, long maxAgeMs, long keptFrom) {
        long nowMs = table.now.logTimeMs();
        ToLongFunction<RestorePoint> endMs = point -> point.getReplacedAtMs()
                + Math.min(maxAgeMs, point.getDaily() || point.getRowsAtStake() > 0 ? LONGEST_AGE_MS : DAY_MS);
        release(table, point -> point.getSnapshotId() < keptFrom && endMs.applyAsLong(point) <= nowMs).stream()
                .mapToLong(endMs)
                .forEach(dueMs -> table.tidyBy(dueMs > nowMs ? dueMs : nowMs + HOUR_MS));
    }

    /** Makes a point of a snapshot that only one tag still lists. It has no age left, so it goes once expiry resumes. */
    public static void keepPastItsTag(TableEdit table, long snapshotId) {
        HeldRow held = Objects.requireNonNull(HeldSnapshots.find(table, snapshotId));
        if (snapshotId == 0 || held.getTags() > 1 || SnapshotHistory.isRetained(table, snapshotId)) {
            return;
        }
        List<RestorePoint> points = new ArrayList<>(of(table));
        points.add(RestorePoint.newBuilder()
                .setSnapshotId(snapshotId)
                .setFromWallMs(held.getSnapshot().getTimestampMs())
                .build());
        store(table, points, snapshotId);
        HeldSnapshots.adjust(table, snapshotId, 0, 1);
    }

    private static void store(TableEdit table, List<RestorePoint> points, long addedId) {
        points.sort(Comparator.comparingLong(RestorePoint::getSnapshotId));
        table.put(
                table.key(RowKind.RESTORE_POINTS),
                stored(table).toBuilder().clearPoints().addAllPoints(points).build());
        table.row.setPointsChosenThrough(Math.max(table.row.getPointsChosenThrough(), addedId));
    }

    /** Makes a point of one of the {@link UndoPoints}, which is still retained. It may have been chosen for its hour too. */
    static void keepForUndoing(TableEdit table, RestorePoint undoing, long maxAgeMs) {
        long snapshotId = undoing.getSnapshotId();
        List<RestorePoint> points = new ArrayList<>(of(table));
        RestorePoint point = points.stream()
                .filter(each -> each.getSnapshotId() == snapshotId)
                .findAny()
                .orElseGet(() -> held(table, snapshotId).build());
        points.remove(point);
        points.add(point.toBuilder().setRowsAtStake(undoing.getRowsAtStake()).build());
        store(table, points, snapshotId);
        UndoPoints.surplus(points).ifPresent(surplus -> release(table, surplus::equals));
        table.tidyBy(point.getReplacedAtMs() + Math.min(maxAgeMs, LONGEST_AGE_MS));
    }

    static void releaseBeyondCount(TableEdit table, long floor, boolean allowsUndoing) {
        var _ = release(
                table, point -> point.getSnapshotId() < floor && !(allowsUndoing && point.getRowsAtStake() > 0));
    }

    static void releaseBelow(TableEdit table, long snapshotId) {
        var _ = release(table, point -> point.getSnapshotId() < snapshotId);
    }

    /** Returns the others. */
    private static List<RestorePoint> release(TableEdit table, Predicate<RestorePoint> ends) {
        RestorePointsRow points = stored(table);
        List<RestorePoint> kept = new ArrayList<>();
        for (RestorePoint point : points.getPointsList()) {
            if (ends.test(point)) {
                HeldSnapshots.adjust(table, point.getSnapshotId(), 0, -1);
            } else {
                kept.add(point);
            }
        }
        if (kept.size() < points.getPointsCount()) {
            table.put(
                    table.key(RowKind.RESTORE_POINTS),
                    points.toBuilder().clearPoints().addAllPoints(kept).build());
            table.editHead().setMetadataVersion(table.head().getMetadataVersion() + 1);
        }
        return kept;
    }

    /**
     * A compaction's snapshot holds few small files. But one that stood for a long time is kept itself, because it is
     * what undoes the burst of commits that followed it.
     */
    private static long compactedSoonAfter(TableView table, long current, long dueMs) {
        long untilMs = Math.min(dueMs, timeMs(table, current)) + COMPACTION_WAIT_MS;
        return LongStream.iterate(current, id -> id < table.head().getSnapshotId(), table.snapshotIds()::next)
                .limit(COMPACTION_WAIT_SNAPSHOTS)
                .mapToObj(id -> SnapshotHistory.row(table, id))
                .takeWhile(row -> row.getTimeMs() <= untilMs)
                .map(SnapshotRow::getSnapshot)
                .filter(snapshot -> snapshot.getOperation() == Operation.REPLACE)
                .map(Snapshot::getId)
                .findFirst()
                .orElse(current);
    }

    private static void add(TableEdit table, RestorePointsRow.Builder points, long snapshotId, long dueMs) {
        RestorePoint.Builder point = held(table, snapshotId);
        long replacedAtMs = point.getReplacedAtMs();
        boolean daily = replacedAtMs >= points.getNextDailyMs();
        points.addPoints(point.setDaily(daily));
        // Whole hours from the due time, so that the waits for a compaction do not add up.
        long hourMs = replacedAtMs - Math.floorMod(replacedAtMs - dueMs, HOUR_MS);
        points.setNextHourlyMs(hourMs + HOUR_MS);
        if (daily) {
            points.setNextDailyMs(hourMs + DAY_MS);
        }
    }

    private static RestorePoint.Builder held(TableEdit table, long snapshotId) {
        SnapshotRow successor = SnapshotHistory.row(table, table.snapshotIds().next(snapshotId));
        HeldSnapshots.adjust(table, snapshotId, 0, 1);
        return RestorePoint.newBuilder()
                .setSnapshotId(snapshotId)
                .setFromWallMs(SnapshotHistory.snapshot(table, snapshotId).getTimestampMs())
                .setUntilWallMs(successor.getSnapshot().getTimestampMs())
                .setReplacedAtMs(successor.getTimeMs());
    }

    private static long timeMs(TableView table, long snapshotId) {
        return SnapshotHistory.row(table, snapshotId).getTimeMs();
    }

    private static RestorePointsRow stored(TableView table) {
        return table.row.getPointsChosenThrough() == 0
                ? RestorePointsRow.getDefaultInstance()
                : table.require(table.key(RowKind.RESTORE_POINTS), RestorePointsRow.parser());
    }
}
