package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionRemoval;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** A table partitioned by day, with shorthand for uploading its files and committing them. */
final class EventsTable {
    static final Schema SCHEMA = new Schema(
            Types.NestedField.optional(1, "day", Types.IntegerType.get()),
            Types.NestedField.optional(2, "amount", Types.LongType.get()));
    static final PartitionSpec SPEC =
            PartitionSpec.builderFor(SCHEMA).identity("day").build();

    final MemoryCatalog memory;
    final Catalog catalog;
    final TableId id;
    TableRef ref;

    EventsTable(Map<String, String> properties) {
        this(new MemoryCatalog(Settings.DEFAULTS), properties);
    }

    EventsTable(MemoryCatalog memory, Map<String, String> properties) {
        this.memory = memory;
        this.catalog = memory.catalog();
        this.ref = memory.createTable(SCHEMA, SPEC, properties);
        this.id = ref.id();
    }

    /** A table that an earlier release made, and gave this history. */
    static EventsTable ofEarlierRelease(Map<String, String> properties, Consumer<EventsTable> history) {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        return memory.byEarlierRules(() -> {
            EventsTable table = new EventsTable(memory, properties);
            history.accept(table);
            return table;
        });
    }

    static Map<String, String> keepingLast(int snapshots) {
        return Map.of("history.expire.max-snapshots-to-keep", Integer.toString(snapshots));
    }

    static SnapshotDraft.Builder draft(Operation operation, List<FileEntry> add, String... remove) {
        return SnapshotDraft.newBuilder().setOperation(operation).addAllAdd(add).addAllRemove(List.of(remove));
    }

    static RequestKey key(String text) {
        return RequestKey.newBuilder().setKey(text).setFingerprint(1).build();
    }

    /** A UUIDv7. */
    static String timedKey(long timeMs, long rest) {
        return new UUID(timeMs << 16 | 0x7000, rest).toString();
    }

    static void assertRefused(Failure expected, String messagePart, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refused -> assertThat(refused.failure()).isEqualTo(expected))
                .hasMessageContaining(messagePart);
    }

    FileEntry data(String path) {
        return data(path, 1, 0, 9);
    }

    /** Uploads a file of ten rows, one of them null, whose amounts lie between the bounds. */
    FileEntry data(String path, int day, long lower, long upper) {
        memory.store().put(TablePaths.key(id, path), new byte[3]);
        return entry(path, day, lower, upper);
    }

    /** The same, with no upload. */
    FileEntry entry(String path, int day, long lower, long upper) {
        PartitionData partition = new PartitionData(SPEC.partitionType());
        partition.set(0, day);
        Types.LongType type = Types.LongType.get();
        DataFile file = DataFiles.builder(SPEC)
                .withPath(TablePaths.uri(id, path))
                .withFormat(FileFormat.PARQUET)
                .withPartition(partition)
                .withFileSizeInBytes(3)
                .withMetrics(new Metrics(
                        10L,
                        null,
                        Map.of(2, 10L),
                        Map.of(2, 1L),
                        null,
                        Map.of(2, Conversions.toByteBuffer(type, lower)),
                        Map.of(2, Conversions.toByteBuffer(type, upper))))
                .build();
        return FileEntries.of(id, catalog.tables().layout(id, 0), file);
    }

    /** An empty target leaves unsaid which data files it names. */
    FileEntry positionDeletes(String path, int day, String target) {
        return data(path, day, 0, 0).toBuilder()
                .setKind(FileKind.POSITION_DELETES)
                .setReferencedPath(target)
                .clearColumns()
                .build();
    }

    FileEntry equalityDeletes(String path, int day) {
        return data(path, day, 0, 0).toBuilder()
                .setKind(FileKind.EQUALITY_DELETES)
                .addEqualityIds(2)
                .build();
    }

    long append(FileEntry... files) {
        return commit(Commit.newBuilder().addSnapshots(draft(Operation.APPEND, List.of(files))));
    }

    long commitAfterReading(long readSnapshot, SnapshotDraft.Builder draft) {
        return commit(Commit.newBuilder().setReadSnapshotId(readSnapshot).addSnapshots(draft));
    }

    long commit(Commit.Builder commit) {
        return catalog.commits().commit(ref, commit.build()).getSnapshotId();
    }

    /** Removes all the files of a snapshot, as {@code TRUNCATE} does, and returns the commit. */
    Commit empty(long readSnapshot) {
        Commit commit = Commit.newBuilder()
                .setReadSnapshotId(readSnapshot)
                .addKeys(key("emptying of " + readSnapshot))
                .addSnapshots(draft(Operation.DELETE, List.of()))
                .build();
        catalog.commits().removePartitions(ref, new PartitionRemoval(commit, "", 0));
        return commit;
    }

    void redefine(Consumer<Definition.Builder> change) {
        Definition.Builder next = catalog.tables().describe(ref).getDefinition().toBuilder();
        change.accept(next);
        commit(Commit.newBuilder()
                .setDefinitionVersion(next.getVersion())
                .setDefinitionChange(DefinitionChange.newBuilder().setNext(next)));
    }

    Head head() {
        return catalog.tables().head(TableRef.byId(id));
    }

    List<FileEntry> files(FileScan.Builder scan) {
        List<FileEntry> files = new ArrayList<>();
        do {
            FilePage page = catalog.tables().files(TableRef.byId(id), scan.build());
            files.addAll(page.getFilesList());
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
        return files;
    }

    List<FileEntry> changes(ChangeScan.Direction direction, long after, long through, int pageSize) {
        ChangeScan.Builder scan = ChangeScan.newBuilder()
                .setDirection(direction)
                .setAfterSnapshot(after)
                .setThroughSnapshot(through)
                .setLimit(pageSize);
        List<FileEntry> files = new ArrayList<>();
        do {
            FilePage page = catalog.tables().changes(id, scan.build());
            files.addAll(page.getFilesList());
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
        return files;
    }

    List<String> paths(long snapshotId) {
        return files(FileScan.newBuilder().setSnapshotId(snapshotId)).stream()
                .map(FileEntry::getPath)
                .toList();
    }

    List<String> storedPaths() {
        return memory.store().list(id.keyPrefix(), "", Integer.MAX_VALUE).stream()
                .map(object -> TablePaths.pathOfKey(object.key()))
                .toList();
    }

    /** Does a worker's part of collection, whatever is due, until nothing is. */
    void collect() {
        Upkeep upkeep = catalog.upkeep();
        for (boolean worked = true; worked; ) {
            memory.tidy();
            List<TableId> collecting = claim(Upkeep.Chore.COLLECT);
            for (TableId table : collecting) {
                List<ObjectVersion> doomed = upkeep.doomed(table, 300);
                memory.store().deleteAll(doomed);
                upkeep.forget(table, doomed, true);
            }
            List<TableId> sweeping = claim(Upkeep.Chore.SWEEP);
            sweeping.forEach(this::sweep);
            worked = !collecting.isEmpty() || !sweeping.isEmpty();
        }
    }

    private List<TableId> claim(Upkeep.Chore chore) {
        return catalog.shards().get().stream()
                .flatMap(shard -> catalog.upkeep().claim(shard, chore, 100, Duration.ofMinutes(1)).stream())
                .toList();
    }

    private void sweep(TableId table) {
        Upkeep.Fence fence = catalog.upkeep().raiseFence(table, Long.MAX_VALUE);
        for (StoredObject object : memory.store().list(table.keyPrefix(), "", Integer.MAX_VALUE)) {
            if (object.writtenAtMs() < fence.beforeMs()
                    && !catalog.upkeep()
                            .unknownKeys(table, List.of(object.key()))
                            .isEmpty()) {
                memory.store().deleteAll(List.of(object.version()));
            }
        }
        catalog.upkeep().finishSweep(table, fence);
    }
}
