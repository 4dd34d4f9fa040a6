package io.tallyhouse.catalog.retention;

import io.tallyhouse.catalog.files.EntryKeys;
import io.tallyhouse.catalog.files.KnownObjects;
import io.tallyhouse.catalog.files.PageBudget;
import io.tallyhouse.catalog.files.Runs;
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

/** The objects of {@link Runs runs} that wait for the collector, in one row for all that were doomed together. */
public final class DoomedRuns {
    private record Write(String path, long id) {
        Write(ObjectWrite object) {
            this(object.getPath(), object.getWriteId());
        }
    }

    private DoomedRuns() {}

    public static void add(TableEdit table, long removedSnapshot, List<StoredEntry> files, Newest newest) {
        DoomedRun.Builder run = DoomedRun.newBuilder().setNewest(newest);
        for (StoredEntry entry : files) {
            FileEntry file = entry.sketch();
            run.addPaths(file.getPath()).addWriteIds(file.getWriteId());
        }
        table.put(
                table.key(RowKind.DOOMED_RUN)
                        .addLong(removedSnapshot)
                        .add(EntryKeys.origin(files.getFirst().key())),
                run.build());
        if (table.row.getDoomedRuns() == 0 || removedSnapshot < table.row.getFirstDoomedRun()) {
            table.row.setFirstDoomedRun(removedSnapshot);
        }
        table.row.setDoomedRuns(table.row.getDoomedRuns() + 1);
        KnownObjects.countDoomed(table, files.size());
    }

    public static List<ObjectWrite> first(TableView table, int limit) {
        List<ObjectWrite> objects = new ArrayList<>();
        if (table.row.getDoomedRuns() == 0) {
            return objects;
        }
        try (Rows.Cursor runs = scan(table)) {
            for (; runs.valid() && objects.size() < limit; runs.next()) {
                DoomedRun run = StoredMessages.parse(DoomedRun.parser(), runs.value());
                for (int index = 0; index < run.getPathsCount() && objects.size() < limit; index++) {
                    objects.add(ObjectWrite.newBuilder()
                            .setPath(run.getPaths(index))
                            .setWriteId(run.getWriteIds(index))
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
        if (table.row.getDoomedRuns() == 0 || deleted.isEmpty()) {
            return deleted;
        }
        Set<Write> left = new HashSet<>();
        deleted.forEach(object -> left.add(new Write(object)));
        try (Rows.Cursor runs = scan(table)) {
            if (runs.valid()) {
                table.row.setFirstDoomedRun(Runs.removedSnapshot(runs));
            }
            for (int seen = 0; runs.valid() && !left.isEmpty() && seen < PageBudget.MAX_ITEMS; runs.next()) {
                DoomedRun run = StoredMessages.parse(DoomedRun.parser(), runs.value());
                forget(
                        table,
                        table.key(RowKind.DOOMED_RUN).add(Key.tail(runs.key(), Key.TABLE_PREFIX_BYTES)),
                        run,
                        left);
                seen += run.getPathsCount();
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
                table.key(RowKind.DOOMED_RUN)
                        .addLong(table.row.getFirstDoomedRun())
                        .bytes(),
                table.key(RowKind.DOOMED_RUN).end());
    }

    private static void forget(TableEdit table, Key key, DoomedRun run, Set<Write> deleted) {
        Newest newest = run.getNewest();
        DoomedRun.Builder rest = DoomedRun.newBuilder().setNewest(newest);
        for (int index = 0; index < run.getPathsCount(); index++) {
            String path = run.getPaths(index);
            if (deleted.remove(new Write(path, run.getWriteIds(index)))) {
                KnownObjects.forgetPath(table, path, newest.getWrittenWallMs(), newest.getKnownAtIndex());
            } else {
                rest.addPaths(path).addWriteIds(run.getWriteIds(index));
            }
        }
        if (rest.getPathsCount() == 0) {
            table.delete(key);
            table.row.setDoomedRuns(table.row.getDoomedRuns() - 1);
        } else if (rest.getPathsCount() < run.getPathsCount()) {
            table.put(key, rest.build());
        }
    }
}
