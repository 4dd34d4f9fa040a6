package io.tallyhouse.catalog.machine.files;

import com.google.common.math.LongMath;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.DoomedRun;
import io.tallyhouse.catalog.protocol.tables.Newest;
import io.tallyhouse.catalog.protocol.tables.ObjectWrite;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Objects that wait for the collector, in one row for all that were doomed together. Those that a backup needs are
 * <em>parked</em> behind all others, by the log index of their doom, so a scan need only stop where its hold began.
 */
public final class DoomedBatches {
    /** Above every snapshot's id. */
    private static final long PARKED = 1L << 62;

    private record Write(String path, long id) {
        Write(ObjectWrite object) {
            this(object.getPath(), object.getWriteId());
        }
    }

    private DoomedBatches() {}

    public static void add(TableEdit table, long removedSnapshot, List<StoredEntry> files, Newest newest) {
        DoomedRun.Builder free = DoomedRun.newBuilder().setNewest(newest);
        DoomedRun.Builder needed = DoomedRun.newBuilder().setNewest(newest);
        for (StoredEntry entry : files) {
            FileEntry file = entry.sketch();
            (isNeeded(table, file.getPath(), newest) ? needed : free)
                    .addPaths(file.getPath())
                    .addWriteIds(file.getWriteId());
        }
        if (free.getPathsCount() > 0) {
            store(table, removedSnapshot, EntryKeys.origin(files.getFirst().key()), free);
        }
        if (needed.getPathsCount() > 0) {
            park(table, needed);
        }
    }

    static void park(TableEdit table, String path, PathRow object) {
        park(
                table,
                DoomedRun.newBuilder()
                        .addPaths(path)
                        .addWriteIds(object.getWriteId())
                        .setNewest(Newest.newBuilder()
                                .setWrittenWallMs(object.getWrittenWallMs())
                                .setKnownAtIndex(object.getKnownAtIndex())));
    }

    private static void park(TableEdit table, DoomedRun.Builder batch) {
        store(table, PARKED + table.now.index(), batch.getPathsBytes(0).toByteArray(), batch);
        table.row.setParkedObjects(table.row.getParkedObjects() + batch.getPathsCount());
    }

    private static boolean isNeeded(TableView table, String path, Newest newest) {
        long through = table.backupNeeds().knownThrough();
        return through >= 0
                && (newest.getKnownAtIndex() <= through
                        || Objects.requireNonNull(table.path(path)).getKnownAtIndex() <= through);
    }

    private static void store(TableEdit table, long position, byte[] name, DoomedRun.Builder batch) {
        table.put(table.key(RowKind.DOOMED_BATCH).addLong(position).add(name), batch.build());
        if (table.row.getDoomedBatches() == 0 || position < table.row.getFirstDoomedBatch()) {
            table.row.setFirstDoomedBatch(position);
        }
        table.row.setDoomedBatches(table.row.getDoomedBatches() + 1);
        KnownObjects.countDoomed(table, batch.getPathsCount());
    }

    public static List<ObjectWrite> first(TableView table, int limit) {
        List<ObjectWrite> objects = new ArrayList<>();
        if (table.row.getDoomedBatches() == 0) {
            return objects;
        }
        try (Rows.Cursor batches = scan(table)) {
            for (; batches.valid() && objects.size() < limit; batches.next()) {
                DoomedRun batch = StoredMessages.parse(DoomedRun.parser(), batches.value());
                for (int index = 0; index < batch.getPathsCount() && objects.size() < limit; index++) {
                    objects.add(ObjectWrite.newBuilder()
                            .setPath(batch.getPaths(index))
                            .setWriteId(batch.getWriteIds(index))
                            .setDoomed(true)
                            .build());
                }
            }
        }
        return objects;
    }

    /**
     * Forgets those of the objects that {@link #first} could list now, and returns the others. One that has fallen further
     * behind will be listed, and deleted, again.
     */
    public static List<ObjectWrite> forget(TableEdit table, List<ObjectWrite> deleted) {
        if (table.row.getDoomedBatches() == 0 || deleted.isEmpty()) {
            return deleted;
        }
        Set<Write> left = new HashSet<>();
        deleted.forEach(object -> left.add(new Write(object)));
        try (Rows.Cursor batches = scan(table)) {
            if (batches.valid()) {
                table.row.setFirstDoomedBatch(Key.longAt(batches.key(), Key.TABLE_PREFIX_BYTES));
            }
            for (int seen = 0; batches.valid() && !left.isEmpty() && seen < PageBudget.MAX_ITEMS; batches.next()) {
                DoomedRun batch = StoredMessages.parse(DoomedRun.parser(), batches.value());
                int forgotten = forget(
                        table,
                        table.key(RowKind.DOOMED_BATCH).add(Key.tail(batches.key(), Key.TABLE_PREFIX_BYTES)),
                        batch,
                        left);
                if (Key.longAt(batches.key(), Key.TABLE_PREFIX_BYTES) >= PARKED) {
                    table.row.setParkedObjects(table.row.getParkedObjects() - forgotten);
                }
                seen += batch.getPathsCount();
            }
        }
        return left.isEmpty()
                ? List.of()
                : deleted.stream()
                        .filter(object -> left.contains(new Write(object)))
                        .toList();
    }

    private static Rows.Cursor scan(TableView table) {
        long from = table.row.getFirstDoomedBatch();
        long heldFrom = table.row.getParkedObjects() == 0
                ? Long.MAX_VALUE
                : LongMath.saturatedAdd(PARKED, table.backupNeeds().doomedFrom());
        return table.scan(
                table.key(RowKind.DOOMED_BATCH).addLong(from).bytes(),
                table.key(RowKind.DOOMED_BATCH)
                        .addLong(Math.max(from, heldFrom))
                        .bytes());
    }

    /** Returns how many it has forgotten. */
    private static int forget(TableEdit table, Key key, DoomedRun batch, Set<Write> deleted) {
        Newest newest = batch.getNewest();
        DoomedRun.Builder rest = DoomedRun.newBuilder().setNewest(newest);
        for (int index = 0; index < batch.getPathsCount(); index++) {
            String path = batch.getPaths(index);
            if (deleted.remove(new Write(path, batch.getWriteIds(index)))) {
                KnownObjects.forgetPath(table, path, newest.getWrittenWallMs(), newest.getKnownAtIndex());
            } else {
                rest.addPaths(path).addWriteIds(batch.getWriteIds(index));
            }
        }
        if (rest.getPathsCount() == 0) {
            table.delete(key);
            table.row.setDoomedBatches(table.row.getDoomedBatches() - 1);
        } else if (rest.getPathsCount() < batch.getPathsCount()) {
            table.put(key, rest.build());
        }
        return batch.getPathsCount() - rest.getPathsCount();
    }
}
