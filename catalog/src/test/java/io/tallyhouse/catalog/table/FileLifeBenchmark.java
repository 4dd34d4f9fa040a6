package io.tallyhouse.catalog.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedFiles;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;

/**
 * Counts what one replica of one shard spends on a small file's whole life: appended, compacted, expired, collected.
 * Each table gets a file every 3 s of a clock that runs as fast as the shard can. Arguments: an empty directory, the
 * number of tables, the snapshots to keep, the seconds to keep snapshots and keys, and the files a table to warm up with
 * and then to count, and the files of an idle table beside each. The properties {@code columns}, {@code appends} and
 * {@code files} set the tables' width, the appends that each gets at once, and the files of an append. With
 * {@code attached}, each appended file comes in its commit, and has that many bytes.
 */
public final class FileLifeBenchmark {
    private static final int COLUMNS = Integer.getInteger("columns", 10);
    private static final int APPENDS = Integer.getInteger("appends", 1);
    private static final int FILES = Integer.getInteger("files", 1);
    private static final int ATTACHED_BYTES = Integer.getInteger("attached", 0);
    private static final int FILES_A_MERGE = 255;
    private static final Duration LEASE = Duration.ofMinutes(1);

    /** A node has about eight shards, which share its memory. */
    private static final Map<String, String> ONE_SHARE = Map.of(
            "replication.cache-bytes", Long.toString(128 << 20),
            "replication.write-buffer-bytes", Long.toString(64 << 20));

    private final Random random = new Random(1);
    private final MemoryObjectStore store = new MemoryObjectStore(InstantSource.system());
    private final MeteredShard shard;
    private final TableShards shards;
    private final Catalog catalog;
    private final List<TableRef> tables = new ArrayList<>();
    private long seconds;
    private long appended;
    private long compacted;
    private long collected;

    private FileLifeBenchmark(MeteredShard shard, Settings settings) {
        this.shard = shard;
        this.shards = new TableShards(shard, () -> 1, store, settings);
        this.catalog = shards.catalog();
    }

    public static void main(String[] arguments) throws IOException {
        try (MeteredShard shard = new MeteredShard(Path.of(arguments[0]), new Settings(ONE_SHARE))) {
            FileLifeBenchmark benchmark =
                    new FileLifeBenchmark(shard, new Settings(Map.of("request-key.seconds", arguments[3])));
            benchmark.createTables(
                    Integer.parseInt(arguments[1]),
                    Integer.parseInt(arguments[6]),
                    Map.of(
                            "history.expire.max-snapshots-to-keep",
                            arguments[2],
                            "history.expire.max-snapshot-age-ms",
                            arguments[3] + "000"));
            benchmark.run(Integer.parseInt(arguments[4]));
            shard.costs.clear();
            long backgroundNanos = rocksCpuNanos();
            benchmark.run(Integer.parseInt(arguments[5]));
            benchmark.report(rocksCpuNanos() - backgroundNanos);
        }
    }

    private void createTables(int count, int idleFiles, Map<String, String> properties) {
        Schema schema = new Schema(IntStream.rangeClosed(1, COLUMNS)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
        DefinitionChange definition =
                Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), properties);
        DefinitionChange uncompacted = Definitions.first(
                schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of("compaction.enabled", "false"));
        for (int each = 0; each < count; each++) {
            tables.add(create(1 + each % 10, 2L * each + 1, definition));
            commit(
                    create(1 + each % 10, 2L * each + 2, uncompacted),
                    Commit.newBuilder(),
                    SnapshotDraft.newBuilder()
                            .addAllAdd(Stream.generate(() -> file("data/", 4))
                                    .limit(idleFiles)
                                    .toList()));
        }
    }

    private TableRef create(int tenant, long serial, DefinitionChange definition) {
        TableId id = new TableId(tenant, 1, serial);
        TableName name =
                TableName.newBuilder().addNamespace("db").setName("t" + serial).build();
        shards.lifecycle().create(id, Optional.of(name), false, definition, 1);
        return new TableRef(id, name);
    }

    private void run(int filesEach) {
        appended = 0;
        compacted = 0;
        collected = 0;
        for (int step = 0; step < 3 * filesEach; step++) {
            shard.advanceTo(Math.max(shard.logTimeMs(), ++seconds * 1000));
            shard.enter("1 append");
            for (int index = (int) (seconds % 3); index < tables.size(); index += 3) {
                for (int each = 0; each < APPENDS; each++) {
                    shard.advanceTo(shard.logTimeMs() + Math.min(each, 1));
                    append(tables.get(index));
                }
            }
            shard.enter("2 compact");
            claim(Upkeep.Chore.COMPACT).forEach(this::compact);
            claim(Upkeep.Chore.COMPACT_CROWDED).forEach(this::compact);
            shard.enter("2 pack");
            claim(Upkeep.Chore.PACK).forEach(table -> catalog.upkeep().pack(table, InstantSource.system()));
            // Nothing reads the packs, and they would fill the heap.
            store.deleteAll(Lists.transform(store.list("", "", Integer.MAX_VALUE), StoredObject::version));
            shard.enter("3 expire and doom");
            for (boolean due = true; due; ) {
                due = shards.tidy(1);
            }
            shard.enter("4 collect");
            claim(Upkeep.Chore.COLLECT).forEach(this::collect);
        }
    }

    private List<TableId> claim(Upkeep.Chore chore) {
        return catalog.upkeep().claim(1, chore, tables.size(), LEASE);
    }

    private void append(TableRef table) {
        UUID key = new UUID(shard.wallTimeMs() << 16 | 0x7000 | random.nextInt(0x1000), random.nextLong());
        commit(
                table,
                Commit.newBuilder()
                        .addKeys(RequestKey.newBuilder().setKey(key.toString()).setFingerprint(random.nextLong())),
                SnapshotDraft.newBuilder()
                        .addAllAdd(Stream.generate(() -> file("data/", 4))
                                .limit(FILES)
                                .toList()));
        appended += FILES;
    }

    /** The calls of a real turn. */
    private void compact(TableId table) {
        TableRef byId = TableRef.byId(table);
        Head head = catalog.tables().head(byId);
        ChangeScan.Builder added = ChangeScan.newBuilder()
                .setAfterSnapshot(head.getCompactedThrough())
                .setThroughSnapshot(head.getSnapshotId())
                .setWithoutStatistics(true);
        int changes = catalog.tables().changes(table, added.build()).getFilesCount();
        Pin pin = catalog.pins().pin(byId, OptionalLong.empty(), LEASE);
        FileScan.Builder scan = FileScan.newBuilder()
                .setPartition(PartitionId.getDefaultInstance())
                .setWithoutStatistics(true);
        List<String> small = catalog.tables().files(byId, scan.build()).getFilesList().stream()
                .map(FileEntry::getPath)
                .filter(path -> !path.startsWith(TablePaths.COMPACTED))
                .toList();
        checkState(small.size() <= changes && changes <= small.size() * 11 / 10 + 1, "%s of %s", small.size(), changes);
        for (List<String> inputs : Lists.partition(small, FILES_A_MERGE)) {
            commit(
                    byId,
                    Commit.newBuilder().setReadSnapshotId(head.getSnapshotId()),
                    SnapshotDraft.newBuilder()
                            .setOperation(Operation.REPLACE)
                            .addAllRemove(inputs)
                            .addAdd(file(TablePaths.COMPACTED, 4L * inputs.size())));
        }
        catalog.upkeep()
                .finishCompaction(List.of(new Upkeep.CompactionEnd(
                        table, head.getSnapshotId(), Optional.empty(), OptionalLong.of(pin.getNumber()))));
        compacted += small.size();
    }

    private void collect(TableId table) {
        for (int count = 256; count == 256; collected += count) {
            var doomed = catalog.upkeep().doomed(table, 256);
            catalog.upkeep().forget(table, doomed, true);
            count = doomed.size();
        }
    }

    private void commit(TableRef table, Commit.Builder commit, SnapshotDraft.Builder draft) {
        for (FileEntry file : draft.getAddList()) {
            if (ATTACHED_BYTES > 0 && seconds > 0 && draft.getRemoveCount() == 0) {
                // Small Parquet files are mostly footer, of which about two thirds are the same in each.
                byte[] varied = new byte[ATTACHED_BYTES / 3];
                random.nextBytes(varied);
                checkState(AttachedFiles.offer(commit, file.getPath(), Arrays.copyOf(varied, ATTACHED_BYTES)));
                continue;
            }
            commit.addKnownUploadsBuilder()
                    .setPath(file.getPath())
                    .setWriteId(random.nextLong())
                    .setWrittenAtMs(shard.wallTimeMs());
        }
        catalog.commits().commit(table, commit.addSnapshots(draft).build());
    }

    private FileEntry file(String directory, long records) {
        FileEntry.Builder file = FileEntry.newBuilder()
                .setPath(directory + new UUID(random.nextLong(), random.nextLong()) + ".parquet")
                .setRecordCount(records)
                .setSizeBytes(1_500)
                .addSplitOffsets(4);
        for (int id = 1; id <= COLUMNS; id++) {
            long lower = random.nextInt(1 << 24);
            file.addColumnsBuilder()
                    .setFieldId(id)
                    .setValueCount(records)
                    .setNullCount(0)
                    .setSizeBytes(60 + random.nextInt(20))
                    .setLower(bound(lower))
                    .setUpper(bound(lower + random.nextInt(1 << 16)))
                    .setOrder(BoundOrder.LITTLE_ENDIAN_INTEGER);
        }
        return file.build();
    }

    private static ByteString bound(long value) {
        return ByteString.copyFrom(Longs.toByteArray(Long.reverseBytes(value)));
    }

    private void report(long backgroundNanos) {
        System.out.printf(
                "%d files appended, %d compacted, %d collected; %d MB of rows%n",
                appended, compacted, collected, shard.sizeBytes() >> 20);
        System.out.printf(
                "%-30s %8s %8s %6s %6s %8s %7s %7s%n",
                "for each file", "requests", "CPU, us", "gets", "seeks", "scanned", "writes", "bytes");
        double files = (double) appended;
        shard.costs.forEach((phase, cost) -> System.out.printf(
                "%-30s %8.3f %8.1f %6.2f %6.2f %8.2f %7.2f %7.0f%n",
                phase,
                cost.requests / files,
                cost.cpuNanos / files / 1000,
                cost.gets / files,
                cost.seeks / files,
                cost.rowsScanned / files,
                cost.writes / files,
                cost.bytesWritten / files));
        long allNanos = backgroundNanos
                + shard.costs.values().stream().mapToLong(cost -> cost.cpuNanos).sum();
        System.out.printf("%-30s %17.1f%n", "RocksDB's own threads", backgroundNanos / files / 1000);
        System.out.printf("%-30s %17.1f%n", "in all", allNanos / files / 1000);
    }

    private static long rocksCpuNanos() throws IOException {
        long nanos = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).startsWith("rocksdb")) {
                    nanos += Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
                }
            }
        }
        return nanos;
    }
}
