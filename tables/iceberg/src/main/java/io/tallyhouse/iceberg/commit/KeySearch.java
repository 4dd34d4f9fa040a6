package io.tallyhouse.iceberg.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.DeletedKeys;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.LargeWork;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Reads which rows a commit's deletes concern, where their entries cannot tell. A child process decodes the files, and starts with the first search. */
final class KeySearch {
    /** @param deletesOn the delete files that will apply to a data file once the commit has landed */
    record Scope(TableId table, TableLayout layout, Function<FileEntry, List<FileEntry>> deletesOn) {}

    private static final long MAX_ROWS = 50_000_000;
    private static final long MAX_KEY_BYTES = 64 << 20;
    private static final long BYTES_PER_CONTAINER = 64;
    private static final int SEARCHES_ON_NODE = 2;
    /** It sizes each process's heap as if there were this many. */
    private static final int HEAP_SHARES = 8;

    private final ObjectStore store;
    private final ReaderProcesses readers = new ReaderProcesses(HEAP_SHARES);
    private final LargeWork searches = new LargeWork(SEARCHES_ON_NODE);

    KeySearch(ObjectStore store) {
        this.store = store;
    }

    /** Whether a row with one of the keys would stay. Empty if the files are unreadable, or too large to search. */
    Optional<Boolean> finds(Scope scope, List<FileEntry> deletes, List<FileEntry> data) {
        if (rows(data) > MAX_ROWS) {
            return Optional.empty();
        }
        try (LargeWork.Place place = searches.placeFor(scope.table().tenant())) {
            place.take();
            RowFiles files = new RowFiles(store, scope.table(), scope.layout(), readers, () -> {});
            return Optional.of(anyLot(
                    files.open(stored(scope.table(), deletes)),
                    keys -> Iterables.any(files.open(data), file -> anyStays(scope, files, keys, file))));
        } catch (UnreadableFileException _) {
            return Optional.empty();
        }
    }

    /** Whether the new position deletes have all that the old ones have for these data files. False if that cannot be read. */
    boolean keepsPositions(
            TableId table, TableLayout layout, List<FileEntry> data, List<FileEntry> old, List<FileEntry> added) {
        List<FileEntry> deletes = Stream.concat(old.stream(), added.stream()).toList();
        if (rows(deletes) > MAX_ROWS
                || deletes.stream().anyMatch(file -> file.getKind() != FileKind.POSITION_DELETES)) {
            return false;
        }
        Map<ByteBuffer, FileEntry> byName =
                Maps.uniqueIndex(data, file -> DeletedPositions.name(TablePaths.uri(table, file.getPath())));
        Map<ByteBuffer, RoaringBitmap> lost = new HashMap<>();
        try (LargeWork.Place place = searches.placeFor(table.tenant())) {
            place.take();
            RowFiles files = new RowFiles(store, table, layout, readers, () -> {});
            AtomicLong room = new AtomicLong(MAX_KEY_BYTES);
            files.open(stored(table, old))
                    .forEach(delete -> apply(delete, byName, lost, (positions, position) -> {
                        int before = positions.getContainerCount();
                        positions.add(position);
                        long bytes = Character.BYTES + BYTES_PER_CONTAINER * (positions.getContainerCount() - before);
                        checkArgument(room.addAndGet(-bytes) >= 0, "its positions do not fit in memory");
                    }));
            files.open(stored(table, added)).forEach(delete -> apply(delete, byName, lost, RoaringBitmap::remove));
            return lost.values().stream().allMatch(RoaringBitmap::isEmpty);
        } catch (UnreadableFileException _) {
            return false;
        }
    }

    private static void apply(
            RowFile delete,
            Map<ByteBuffer, FileEntry> data,
            Map<ByteBuffer, RoaringBitmap> positions,
            ObjIntConsumer<RoaringBitmap> change) {
        DeletedPositions.forEach(delete, (name, position) -> {
            FileEntry file = data.get(name);
            if (file != null && DeleteScope.applies(delete.entry(), file)) {
                change.accept(positions.computeIfAbsent(name, _ -> new RoaringBitmap()), Math.toIntExact(position));
            }
        });
    }

    private static long rows(List<FileEntry> files) {
        return files.stream().mapToLong(FileEntry::getRecordCount).sum();
    }

    /** A lot is as many of the keys as fit in memory. */
    private static boolean anyLot(Iterable<RowFile> deletes, Predicate<DeletedKeys> test) {
        DeletedKeys lot = new DeletedKeys(MAX_KEY_BYTES);
        for (RowFile delete : deletes) {
            for (OptionalInt next = lot.addFrom(delete, 0);
                    next.isPresent();
                    next = lot.addFrom(delete, next.getAsInt())) {
                if (test.test(lot)) {
                    return true;
                }
                lot = new DeletedKeys(MAX_KEY_BYTES);
            }
        }
        return test.test(lot);
    }

    private boolean anyStays(Scope scope, RowFiles files, DeletedKeys sought, RowFile file) {
        RoaringBitmap rows = new RoaringBitmap();
        sought.match(file, rows::add);
        if (rows.isEmpty()) {
            return false;
        }
        ListMultimap<FileKind, FileEntry> deletes =
                Multimaps.index(stored(scope.table(), scope.deletesOn().apply(file.entry())), FileEntry::getKind);
        ByteBuffer own =
                DeletedPositions.name(TablePaths.uri(scope.table(), file.entry().getPath()));
        for (RowFile delete : files.open(deletes.get(FileKind.POSITION_DELETES))) {
            DeletedPositions.forEach(delete, (name, position) -> {
                if (name.equals(own)) {
                    rows.remove(Ints.saturatedCast(position));
                }
            });
        }
        return !rows.isEmpty()
                && !anyLot(files.open(deletes.get(FileKind.EQUALITY_DELETES)), keys -> {
                    keys.match(file, rows::remove);
                    return rows.isEmpty();
                });
    }

    private List<FileEntry> stored(TableId table, List<FileEntry> files) {
        return files.stream()
                .map(file -> file.getWriteId() == 0 ? stored(table, file) : file)
                .toList();
    }

    private FileEntry stored(TableId table, FileEntry file) {
        StoredObject object = store.stat(TablePaths.key(table, file.getPath()))
                .orElseThrow(() -> Failure.INVALID.because("file '%s' is missing".formatted(file.getPath())));
        return file.toBuilder()
                .setWriteId(object.writeId())
                .setSizeBytes(object.size())
                .build();
    }
}
