package io.tallyhouse.iceberg.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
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
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.iceberg.DeleteTargets;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.StructLikeSet;
import org.roaringbitmap.RoaringBitmap;

/** Reads which rows a commit's deletes concern, where their entries cannot tell. A child process decodes the files, and starts with the first search. */
final class KeySearch {
    /** @param deletesOn the delete files that will apply to a data file once the commit has landed */
    record Scope(TableId table, TableLayout layout, Function<FileEntry, List<FileEntry>> deletesOn) {}

    static final long MAX_ROWS = 50_000_000;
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
        return rows(data.stream()) > MAX_ROWS
                ? Optional.empty()
                : search(scope, deletes, (files, keys) -> anyStays(scope, files, keys, data, (_, _) -> {}));
    }

    /** Only a row counts that would belong to one of the deletes' partitions. False if the files are unreadable. */
    boolean findsOfTheirPartitions(Scope scope, List<FileEntry> deletes, List<FileEntry> data) {
        return search(scope, deletes, (files, keys) -> anyStays(scope, files, keys, data, toPartitions(scope, deletes)))
                .orElse(false);
    }

    /**
     * Whether such a row came from the deletes' one partition, which its key shows by having left one of the sources.
     * True if that cannot be read.
     */
    boolean findsMoved(Scope scope, List<FileEntry> deletes, List<FileEntry> data, List<Moves.Source> sources) {
        return rows(sources.stream().map(Moves.Source::data)) > MAX_ROWS
                || search(scope, deletes, (files, keys) -> {
                            DeletedKeys moved = new DeletedKeys(MAX_KEY_BYTES);
                            for (Moves.Source source : sources) {
                                RowFile file = files.open(List.of(source.data()))
                                        .iterator()
                                        .next();
                                RoaringBitmap rows =
                                        live(scope, files, file, matches(keys, file), source.before()::deletesOn);
                                if (!source.isRemoved()) {
                                    rows.andNot(live(scope, files, file, rows.clone(), source.after()::deletesOn));
                                }
                                handOver(keys, file, rows, moved);
                            }
                            return anyStays(scope, files, moved, data, toPartitions(scope, deletes));
                        })
                        .orElse(true);
    }

    /** Whether such a row has a key that the deletes' one partition lacks in the head. True if that cannot be read. */
    boolean findsOnlyElsewhere(Scope scope, List<FileEntry> deletes, List<FileEntry> data, DeleteTargets head) {
        List<FileEntry> own = new ArrayList<>();
        head.forEach(deletes, (file, _) -> own.add(file));
        return rows(own.stream()) > MAX_ROWS
                || search(scope, deletes, (files, keys) -> {
                            for (RowFile file : files.open(own)) {
                                RoaringBitmap rows = live(scope, files, file, matches(keys, file), head::deletesOn);
                                handOver(keys, file, rows, new DeletedKeys(MAX_KEY_BYTES));
                            }
                            return anyStays(scope, files, keys, data, toPartitions(scope, deletes));
                        })
                        .orElse(true);
    }

    /** Whether the new position deletes have all that the old ones have for these data files. False if that cannot be read. */
    boolean keepsPositions(
            TableId table, TableLayout layout, List<FileEntry> data, List<FileEntry> old, List<FileEntry> added) {
        List<FileEntry> deletes = Stream.concat(old.stream(), added.stream()).toList();
        if (rows(deletes.stream()) > MAX_ROWS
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

    static long rows(Stream<FileEntry> files) {
        return files.mapToLong(FileEntry::getRecordCount).sum();
    }

    /** The deletes need not be committed. */
    private Optional<Boolean> search(Scope scope, List<FileEntry> deletes, BiPredicate<RowFiles, DeletedKeys> test) {
        try (LargeWork.Place place = searches.placeFor(scope.table().tenant())) {
            place.take();
            RowFiles files = new RowFiles(store, scope.table(), scope.layout(), readers, () -> {});
            return Optional.of(anyLot(files.open(stored(scope.table(), deletes)), keys -> test.test(files, keys)));
        } catch (UnreadableFileException _) {
            return Optional.empty();
        }
    }

    private boolean anyStays(
            Scope scope,
            RowFiles files,
            DeletedKeys keys,
            List<FileEntry> data,
            BiConsumer<RowFile, RoaringBitmap> narrow) {
        return Iterables.any(files.open(data), file -> {
            RoaringBitmap rows = matches(keys, file);
            if (!rows.isEmpty()) {
                narrow.accept(file, rows);
            }
            return !live(scope, files, file, rows, scope.deletesOn()).isEmpty();
        });
    }

    private static RoaringBitmap matches(DeletedKeys keys, RowFile file) {
        RoaringBitmap rows = new RoaringBitmap();
        keys.match(file, rows::add);
        return rows;
    }

    private static void handOver(DeletedKeys keys, RowFile file, RoaringBitmap rows, DeletedKeys other) {
        if (!rows.isEmpty()) {
            keys.handOver(file, rows::contains, other);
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

    /** Takes the deleted ones out of the rows, and returns those. */
    private RoaringBitmap live(
            Scope scope,
            RowFiles files,
            RowFile file,
            RoaringBitmap rows,
            Function<FileEntry, List<FileEntry>> deletesOn) {
        if (rows.isEmpty()) {
            return rows;
        }
        ListMultimap<FileKind, FileEntry> deletes =
                Multimaps.index(stored(scope.table(), deletesOn.apply(file.entry())), FileEntry::getKind);
        ByteBuffer own =
                DeletedPositions.name(TablePaths.uri(scope.table(), file.entry().getPath()));
        for (RowFile delete : files.open(deletes.get(FileKind.POSITION_DELETES))) {
            DeletedPositions.forEach(delete, (name, position) -> {
                if (name.equals(own)) {
                    rows.remove(Ints.saturatedCast(position));
                }
            });
        }
        boolean _ = anyLot(files.open(deletes.get(FileKind.EQUALITY_DELETES)), keys -> {
            keys.match(file, rows::remove);
            return rows.isEmpty();
        });
        return rows;
    }

    private static BiConsumer<RowFile, RoaringBitmap> toPartitions(Scope scope, List<FileEntry> deletes) {
        return (file, rows) -> rows.and(ofPartitions(scope.layout(), deletes, file));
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
