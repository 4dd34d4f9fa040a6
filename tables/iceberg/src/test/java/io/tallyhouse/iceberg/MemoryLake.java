package io.tallyhouse.iceberg;

import com.google.common.collect.ImmutableList;
import io.tallyhouse.catalog.table.MemoryCatalog;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Scan;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** A catalog in memory with two nodes in front of it, a native writer and a collector. */
final class MemoryLake {
    static final Schema SCHEMA = new Schema(
            NestedField.required(1, "id", Types.LongType.get()),
            NestedField.optional(2, "day", Types.IntegerType.get()),
            NestedField.optional(3, "name", Types.StringType.get()));

    /** Longer than a hold, its margin and the grace for orphans. */
    static final Duration AGES = Duration.ofDays(5);

    final MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
    final Catalog catalog = memory.catalog();
    final MemoryObjectStore store = memory.store();
    final IcebergService node = newNode();
    private long files;

    IcebergService newNode() {
        return newNode(catalog, store, Settings.DEFAULTS);
    }

    IcebergService newNode(Catalog seenCatalog, ObjectStore seenStore, Settings settings) {
        return newNode(seenCatalog, seenStore, OtherRenderers.NONE, settings);
    }

    IcebergService newNode(Catalog seenCatalog, ObjectStore seenStore, OtherRenderers others, Settings settings) {
        return new IcebergService(
                seenCatalog,
                seenStore,
                new Scheduler(),
                others,
                settings,
                () -> TimeUnit.MILLISECONDS.toNanos(memory.groups().clock().millis()));
    }

    TableRef create(Map<String, String> properties) {
        return memory.createTable(
                SCHEMA, PartitionSpec.builderFor(SCHEMA).identity("day").build(), properties);
    }

    /** Iceberg's own table, talking to one node. */
    Table engine(TableRef table) {
        return new BaseTable(new EngineOperations(node, store, table), "engine");
    }

    /** An uploaded file, in the default spec, that holds the one id. */
    DataFile dataFile(TableRef table, long id) {
        PartitionSpec spec = layout(table).defaultSpec();
        Map<Integer, ByteBuffer> bounds = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), id));
        return DataFiles.builder(spec)
                .withPath(upload(table, "data/" + files++ + ".parquet"))
                .withPartition(partition(spec, id))
                .withFileSizeInBytes(1)
                .withMetrics(new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null, bounds, bounds))
                .build();
    }

    FileMetadata.Builder deleteFile(TableRef table, DataFile beside) {
        return FileMetadata.deleteFileBuilder(layout(table).spec(beside.specId()))
                .withPath(upload(table, "data/" + files++ + "-deletes.parquet"))
                .withPartition(beside.partition())
                .withFileSizeInBytes(1)
                .withRecordCount(1);
    }

    String upload(TableRef table, String path) {
        store.put(TablePaths.key(table.id(), path), new byte[1]);
        return TablePaths.uri(table.id(), path);
    }

    DataFile append(TableRef table, long id) {
        DataFile file = dataFile(table, id);
        commit(table, Operation.APPEND, List.of(file), List.of());
        return file;
    }

    /** A native commit. */
    void commit(
            TableRef table,
            Operation operation,
            List<? extends ContentFile<?>> add,
            List<? extends ContentFile<?>> remove) {
        TableLayout layout = layout(table);
        SnapshotDraft.Builder draft = SnapshotDraft.newBuilder().setOperation(operation);
        add.forEach(file -> draft.addAdd(FileEntries.of(table.id(), layout, file)));
        remove.forEach(file -> draft.addRemove(TablePaths.committable(table.id(), file.location())));
        memory.advance(Duration.ofMillis(1));
        catalog.commits()
                .commit(
                        table,
                        Commit.newBuilder()
                                .addSnapshots(draft)
                                .setReadSnapshotId(head(table))
                                .build());
    }

    long head(TableRef table) {
        return catalog.tables().head(table).getSnapshotId();
    }

    /** Lets time pass, expires what is due and deletes the garbage. */
    void collectAfter(Duration time, TableRef table) {
        memory.advance(time);
        for (memory.tidy(); ; memory.tidy()) {
            List<ObjectVersion> doomed = catalog.upkeep().doomed(table.id(), 1000);
            if (doomed.isEmpty()) {
                return;
            }
            store.deleteAll(doomed);
            catalog.upkeep().forget(table.id(), doomed, true);
        }
    }

    List<StoredObject> rendered(TableRef table) {
        return store.list(TablePaths.key(table.id(), RenderedObjects.DIRECTORY), "", Integer.MAX_VALUE);
    }

    static List<String> paths(Scan<?, FileScanTask, ?> scan) {
        return tasks(scan).stream().map(task -> task.file().location()).toList();
    }

    static List<FileScanTask> tasks(Scan<?, FileScanTask, ?> scan) {
        try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
            return ImmutableList.copyOf(tasks);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private TableLayout layout(TableRef table) {
        return catalog.tables().layout(table.id(), catalog.tables().head(table).getDefinitionVersion());
    }

    private static PartitionData partition(PartitionSpec spec, long id) {
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int field = 0; field < spec.fields().size(); field++) {
            partition.set(field, (int) (id % 3));
        }
        return partition;
    }
}
