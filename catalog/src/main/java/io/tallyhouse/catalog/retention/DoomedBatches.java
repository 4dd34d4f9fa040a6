package io.tallyhouse.catalog.retention;

import io.tallyhouse.catalog.files.EntryKeys;
import io.tallyhouse.catalog.files.KnownObjects;
import io.tallyhouse.catalog.files.PageBudget;
import io.tallyhouse.catalog.files.StoredEntry;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.StoredMessages;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.DoomedRun;
import io.tallyhouse.catalog.table.proto.Newest;
import io.tallyhouse.catalog.table.proto.ObjectWrite;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Objects that wait for the collector, in one row for all that were doomed together. */
public final class DoomedBatches {
    private record Write(String path, long id) {
        Write(ObjectWrite object) {
            this(object.getPath(), object.getWriteId());
        }
    }

    private DoomedBatches() {}

    public static void add(TableEdit table, long removedSnapshot, List<StoredEntry> files, Newest newest) {
        DoomedRun.Builder batch = DoomedRun.newBuilder().setNewest(newest);
        for (StoredEntry entry : files) {
            FileEntry file = entry.sketch();
            batch.addPaths(file.getPath()).addWriteIds(file.getWriteId());
        }
        table.put(
                table.key(RowKind.DOOMED_BATCH)
                        .addLong(removedSnapshot)
                        .add(EntryKeys.origin(files.getFirst().key())),
                batch.build());
        if (table.row.getDoomedBatches() == 0 || removedSnapshot < table.row.getFirstDoomedBatch()) {
            table.row.setFirstDoomedBatch(removedSnapshot);
        }
        table.row.setDoomedBatches(table.row.getDoomedBatches() + 1);
        KnownObjects.countDoomed(table, files.size());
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
                forget(
                        table,
                        table.key(RowKind.DOOMED_BATCH).add(Key.tail(batches.key(), Key.TABLE_PREFIX_BYTES)),
                        batch,
                        left);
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
        return table.scan(
                table.key(RowKind.DOOMED_BATCH)
                        .addLong(table.row.getFirstDoomedBatch())
                        .bytes(),
                table.key(RowKind.DOOMED_BATCH).end());
    }

    private static void forget(TableEdit table, Key key, DoomedRun batch, Set<Write> deleted) {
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
    }
}
