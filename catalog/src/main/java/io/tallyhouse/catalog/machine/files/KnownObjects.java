package io.tallyhouse.catalog.machine.files;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.tables.ObjectWrite;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RenderedObjects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The table's record of each object, from the checks that admit it until it is doomed, deleted and forgotten. */
public final class KnownObjects {
    private static final long MAX_CHUNK_BYTES_A_PAGE = 16 << 20;

    private KnownObjects() {}

    /** Refuses an object that was seen in the store but that the collector may have taken since. */
    public static void requireStillStored(TableView table, String path, long writtenWallMs, long checkedAtIndex) {
        if (writtenWallMs < table.row.getFenceWallMs()) {
            throw Failure.INVALID.because("file '%s' %s".formatted(path, Commits.STALE_UPLOAD));
        }
        // A forgotten object kept its write time, so a newer upload cannot be one. Nor can a file that was unknown
        // at its check, unless something has been both added and forgotten since.
        if (writtenWallMs
                        <= (isOurs(path) ? table.row.getForgotOursWrittenWallMs() : table.row.getForgotWrittenWallMs())
                && checkedAtIndex <= table.row.getForgotKnownAtIndex()) {
            throw TryAgain.afterRecheck(table.now.index());
        }
    }

    public static void put(TableEdit table, String path, PathRow.Builder object) {
        if (object.getKnownAtIndex() == 0) {
            object.setKnownAtIndex(table.now.index());
        }
        table.paths.put(table, path, object.build());
    }

    /** A batch is doomed without a word to its files' rows, which then name an entry that is nowhere. */
    public static boolean isDoomed(TableView table, PathRow object) {
        if (table.row.getDoomedBatches() == 0 || object.getLiveEntry().isEmpty()) {
            return object.getDoomed();
        }
        byte[] entryKey = object.getLiveEntry().toByteArray();
        return !table.openChunk.covers(EntryKeys.addedSnapshot(entryKey))
                && !table.chunks.holds(entryKey)
                && !Runs.holds(table, entryKey);
    }

    /** One of the entries that name an object is gone. */
    public static void dropEntry(TableEdit table, StoredEntry entry) {
        String path = entry.sketch().getPath();
        PathRow object = Objects.requireNonNull(table.path(path));
        if (object.getEntries() == 1) {
            doom(table, path, object);
            return;
        }
        PathRow.Builder rest = object.toBuilder().setEntries(object.getEntries() - 1);
        // Naming an entry that is nowhere would make it look doomed.
        put(
                table,
                path,
                Arrays.equals(object.getLiveEntry().toByteArray(), entry.key()) ? rest.clearLiveEntry() : rest);
    }

    public static void doom(TableEdit table, String path, PathRow object) {
        put(table, path, object.toBuilder().setEntries(0).clearLiveEntry().setDoomed(true));
        if (object.getKnownAtIndex() <= table.backupNeeds().knownThrough()) {
            DoomedBatches.park(table, path, object);
        } else {
            table.put(table.key(RowKind.DOOMED).add(path), Longs.toByteArray(object.getWriteId()));
            countDoomed(table, 1);
        }
    }

    public static void countDoomed(TableEdit table, int objects) {
        table.row.setDoomedObjects(table.row.getDoomedObjects() + objects);
        if (table.row.getCollectDueMs() == 0) {
            table.row.setCollectDueMs(DueQueues.sooner(0, table.now.logTimeMs()));
        }
    }

    /** The next objects to delete. */
    public static List<ObjectWrite> doomed(TableView table, int limit) {
        List<ObjectWrite> objects = DoomedBatches.first(table, PageBudget.cap(limit));
        long others = Math.min(PageBudget.cap(limit), table.row.getDoomedObjects()) - objects.size();
        if (others > 0) {
            objects.addAll(doomedAlone(table, (int) others));
        }
        return objects;
    }

    /** The scan starts after the last forgotten path, so as not to cross old deletes. */
    private static List<ObjectWrite> doomedAlone(TableView table, int count) {
        Key all = table.key(RowKind.DOOMED);
        byte[] resume =
                table.key(RowKind.DOOMED).add(table.row.getLastForgottenPath()).bytes();
        List<ScannedRow> rows = table.take(resume, all.end(), count);
        if (rows.size() < count) {
            rows.addAll(table.take(all.bytes(), resume, count - rows.size()));
        }
        return rows.stream()
                .map(row ->
                        describe(Key.textAt(row.key(), Key.TABLE_PREFIX_BYTES), Longs.fromByteArray(row.value()), true))
                .toList();
    }

    /** @param last the collector's turn ends here; until then the table stays lent to it */
    public static void forget(TableEdit table, List<ObjectWrite> deleted, boolean last) {
        TableRow.Builder row = table.row;
        for (ObjectWrite each : DoomedBatches.forget(table, deleted)) {
            PathRow object = table.path(each.getPath());
            // A late message must not take the row of a newer upload to the same path.
            if (object != null && object.getDoomed() && object.getWriteId() == each.getWriteId()) {
                table.delete(table.key(RowKind.DOOMED).add(each.getPath()));
                row.setLastForgottenPath(each.getPath());
                forgetPath(table, each.getPath(), object.getWrittenWallMs(), object.getKnownAtIndex());
            }
        }
        if (row.getDoomedObjects() > 0) {
            if (last) {
                row.setCollectDueMs(DueQueues.again(table.now));
            }
        } else {
            row.clearCollectDueMs().clearLastForgottenPath();
            if (table.isDropped()) {
                table.tidySoon();
            }
        }
    }

    /** The times may be later than the object's own, which can only cost some commit a second check. */
    public static void forgetPath(TableEdit table, String path, long writtenWallMs, long knownAtIndex) {
        TableRow.Builder row = table.row;
        table.paths.delete(table, path);
        AttachedName.parse(table.id, path).ifPresent(table.buffer::forget);
        row.setDoomedObjects(row.getDoomedObjects() - 1)
                .setForgotKnownAtIndex(Math.max(row.getForgotKnownAtIndex(), knownAtIndex));
        if (isOurs(path)) {
            row.setForgotOursWrittenWallMs(Math.max(row.getForgotOursWrittenWallMs(), writtenWallMs));
        } else {
            row.setForgotWrittenWallMs(Math.max(row.getForgotWrittenWallMs(), writtenWallMs));
        }
    }

    /** Only an empty page is the last. */
    public static List<ObjectWrite> page(TableView table, String afterPath, int limit) {
        List<ObjectWrite> objects = new ArrayList<>();
        for (Map.Entry<String, PathRow> known : table.paths.page(afterPath, PageBudget.cap(limit))) {
            objects.add(describe(known.getKey(), known.getValue().getWriteId(), isDoomed(table, known.getValue())));
            if (table.chunks.bytesRead() > MAX_CHUNK_BYTES_A_PAGE) {
                break;
            }
        }
        return objects;
    }

    public static List<ObjectWrite> unknownAmong(TableView table, List<String> paths) {
        return paths.stream()
                .filter(path -> table.path(path) == null)
                .map(path -> ObjectWrite.newBuilder().setPath(path).build())
                .toList();
    }

    /**
     * Our own objects can be written and forgotten within seconds, and would make every slower writer's files look
     * doubtful. Judging them apart is safe whoever wrote them, since a path is always on the same side.
     */
    public static boolean isOurs(String path) {
        return path.startsWith(TablePaths.COMPACTED) || path.startsWith(RenderedObjects.DIRECTORY);
    }

    private static ObjectWrite describe(String path, long writeId, boolean doomed) {
        return ObjectWrite.newBuilder()
                .setPath(path)
                .setWriteId(writeId)
                .setDoomed(doomed)
                .build();
    }
}
