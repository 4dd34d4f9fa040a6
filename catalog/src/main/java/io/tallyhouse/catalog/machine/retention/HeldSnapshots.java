package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.HeldRow;
import io.tallyhouse.model.catalog.Snapshot;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Counts the pins and tags on each snapshot. */
public final class HeldSnapshots {
    private HeldSnapshots() {}

    public static @Nullable HeldRow find(TableView table, long snapshotId) {
        return table.row.getHeldSnapshots() == 0 ? null : table.find(key(table, snapshotId), HeldRow.parser());
    }

    /** The newest held snapshot in {@code [from, until)}. */
    static OptionalLong newestIn(TableView table, long from, long until) {
        if (table.row.getHeldSnapshots() == 0 || from >= until) {
            return OptionalLong.empty();
        }
        List<ScannedRow> found =
                table.take(key(table, until - 1).bytes(), key(table, from).end(), 1);
        return found.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(~found.getFirst().number());
    }

    public static List<Snapshot> below(TableView table, long belowId, int limit) {
        if (belowId <= 0) {
            return List.of();
        }
        return table
                .take(key(table, belowId - 1).bytes(), table.key(RowKind.HELD).end(), PageBudget.cap(limit))
                .stream()
                .map(row -> StoredMessages.parse(HeldRow.parser(), row.value()).getSnapshot())
                .toList();
    }

    /** Adds to a readable snapshot's counts; negative numbers let go. */
    public static void adjust(TableEdit table, long snapshotId, int pins, int tags) {
        HeldRow before = find(table, snapshotId);
        HeldRow.Builder held = before == null
                ? HeldRow.newBuilder().setSnapshot(SnapshotHistory.snapshot(table, snapshotId))
                : before.toBuilder();
        held.setPins(held.getPins() + pins).setTags(held.getTags() + tags);
        if (held.getPins() + held.getTags() > 0) {
            table.put(key(table, snapshotId), held.build());
            table.row.setHeldSnapshots(table.row.getHeldSnapshots() + (before == null ? 1 : 0));
        } else {
            table.delete(key(table, snapshotId));
            table.row.setHeldSnapshots(table.row.getHeldSnapshots() - 1);
            held.getRequestKeysList().forEach(key -> RequestKeys.forget(table, key));
            Garbage.reconsider(table, snapshotId);
        }
    }

    /** They are forgotten when the last pin or tag goes. */
    public static void keepKeys(TableEdit table, HeldRow held, List<String> requestKeys) {
        table.put(
                key(table, held.getSnapshot().getId()),
                held.toBuilder().addAllRequestKeys(requestKeys).build());
    }

    private static Key key(TableView table, long snapshotId) {
        return table.key(RowKind.HELD).addLong(~snapshotId);
    }
}
