package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.deletes.DeletedKeys;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.LargeWork;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.StructLikeSet;
import org.roaringbitmap.RoaringBitmap;

/** Reads whether data files hold a live row with a key of some equality deletes. A child process decodes them, and starts with the first search. */
final class KeySearch {
    /** @param deletesOn the table's delete files that apply to a data file */
    record Scope(TableId table, TableLayout layout, Function<FileEntry, List<FileEntry>> deletesOn) {}

    static final long MAX_ROWS = 50_000_000;
    private static final long MAX_KEY_BYTES = 64 << 20;
    private static final int SEARCHES_ON_NODE = 2;
    /** It sizes each process's heap as if there were this many. */
    private static final int HEAP_SHARES = 8;

    private final ObjectStore store;
    private final ReaderProcesses readers = new ReaderProcesses(HEAP_SHARES);
    private final LargeWork searches = new LargeWork(SEARCHES_ON_NODE);

    KeySearch(ObjectStore store) {
        this.store = store;
    }

    /** True also if they are too large to search, or unreadable. The deletes need not be committed. */
    boolean mayFind(Scope scope, List<FileEntry> deletes, List<FileEntry> data) {
        return rows(data.stream()) > MAX_ROWS
                || search(scope, deletes, data, (_, _) -> {}).orElse(true);
    }

    /** Only a row counts that would belong to one of the deletes' partitions. False if the files are unreadable. */
    boolean findsOfTheirPartitions(Scope scope, List<FileEntry> deletes, List<FileEntry> data) {
        return search(scope, deletes, data, (file, rows) -> rows.and(ofPartitions(scope.layout(), deletes, file)))
                .orElse(false);
    }

    static long rows(Stream<FileEntry> files) {
        return files.mapToLong(FileEntry::getRecordCount).sum();
    }

    private Optional<Boolean> search(
            Scope scope, List<FileEntry> deletes, List<FileEntry> data, BiConsumer<RowFile, RoaringBitmap> narrow) {
        try (LargeWork.Place place = searches.placeFor(scope.table().tenant())) {
            place.take();
            RowFiles files = new RowFiles(store, scope.table(), scope.layout(), readers, () -> {});
            List<FileEntry> stored = deletes.stream()
                    .map(delete -> stored(scope.table(), delete))
                    .toList();
            return Optional.of(anyLot(
                    files.open(stored),
                    keys -> Iterables.any(files.open(data), file -> {
                        RoaringBitmap rows = new RoaringBitmap();
                        keys.match(file, rows::add);
                        if (!rows.isEmpty()) {
                            narrow.accept(file, rows);
                        }
                        return !rows.isEmpty() && !areDeleted(scope, files, file, rows);
                    })));
        } catch (UnreadableFileException _) {
            return Optional.empty();
        }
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

    private static boolean areDeleted(Scope scope, RowFiles files, RowFile file, RoaringBitmap rows) {
        ListMultimap<FileKind, FileEntry> deletes =
                Multimaps.index(scope.deletesOn().apply(file.entry()), FileEntry::getKind);
        ByteBuffer own =
                DeletedPositions.name(TablePaths.uri(scope.table(), file.entry().getPath()));
        for (RowFile delete : files.open(deletes.get(FileKind.POSITION_DELETES))) {
            DeletedPositions.forEach(delete, (name, position) -> {
                if (name.equals(own)) {
                    rows.remove(Ints.saturatedCast(position));
                }
            });
        }
        return anyLot(files.open(deletes.get(FileKind.EQUALITY_DELETES)), keys -> {
            keys.match(file, rows::remove);
            return rows.isEmpty();
        });
    }

    private static RoaringBitmap ofPartitions(TableLayout layout, List<FileEntry> deletes, RowFile file) {
        RoaringBitmap rows = new RoaringBitmap();
        Multimaps.index(deletes, FileEntry::getSpecId).asMap().forEach((specId, ofSpec) -> {
            PartitionSpec spec = layout.spec(specId);
            StructLikeSet partitions = StructLikeSet.create(spec.partitionType());
            ofSpec.forEach(delete -> partitions.add(Partitions.decode(spec, delete.getPartition())));
            Schema sources = TypeUtil.select(
                    layout.schema(), Set.copyOf(Lists.transform(spec.fields(), PartitionField::sourceId)));
            Partitioner partitioner =
                    Partitioner.byRemainingColumns(spec.toUnbound().bind(sources, true));
            file.forEachRow(sources, (row, position) -> {
                if (partitions.contains(partitioner.of(row))) {
                    rows.add(position);
                }
            });
        });
        return rows;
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
