package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AddSchema;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;

class RenderingCostTest {
    private static final int MANY_FILES = 30_000;

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void aReadAfterSomeCommitsWritesNothing() {
        bulkLoad();
        IntStream.range(0, 20).forEach(id -> lake.append(table, id));

        assertThat(writtenBy(() -> lake.newNode().loader().load(table))).isEmpty();
    }

    @Test
    void aReadAfterManyCommitsWritesOneManifestAndTheList() {
        bulkLoad();
        IntStream.range(0, 260).forEach(id -> lake.append(table, id));

        List<StoredObject> written = writtenBy(() -> lake.newNode().loader().load(table));

        assertThat(written).hasSize(2).allMatch(object -> object.size() < 15_000);
        assertThat(written)
                .as("the list, which does not grow with the new files")
                .anyMatch(list -> list.size() < 10_000);
        assertThat(writtenBy(() -> lake.newNode().loader().load(table))).isEmpty();
    }

    @Test
    void anEnginesAppendAsksForNothingTwice() {
        lake.engine(table).newAppend().appendFile(lake.dataFile(table, 0)).commit();
        List<String> calls = new CopyOnWriteArrayList<>();
        IcebergService node = countingNode(calls);

        Table engine = new BaseTable(new EngineOperations(node, lake.store, table), "engine");
        engine.currentSnapshot().allManifests(engine.io());
        assertThat(calls).as("on a node that has never seen the table").containsExactly("load", "names", "changes");

        calls.clear();
        engine.newAppend().appendFile(lake.dataFile(table, 1)).commit();
        assertThat(calls)
                .as("a load, the engine's list and manifest, the commit, a load, and the new list's files")
                .containsExactly("load", "find", "readAll", "find", "readAll", "commit", "load", "changes");
        assertThat(EngineOperations.json(node.loader().load(table)))
                .isEqualTo(EngineOperations.json(lake.newNode().loader().load(table)));
    }

    @Test
    void norForTheManifestsThatItUploadedThroughTheSameNode() {
        List<String> calls = new CopyOnWriteArrayList<>();
        IcebergService node = countingNode(calls);
        DataFile file = lake.dataFile(table, 0);
        Transaction append = new BaseTable(new EngineOperations(node, lake.store, table), "engine").newTransaction();
        append.newAppend().appendFile(file).commit();
        for (StoredObject object : lake.store.list(table.id().keyPrefix(), "", 100)) {
            SizedVersion version = new SizedVersion(object.key(), object.writeId(), object.size());
            node.renderedObjects()
                    .noteUpload(object.key(), lake.store.readWhole(version).toByteArray());
        }

        append.commitTransaction();

        assertThat(calls).contains("commit").doesNotContain("find", "readAll");
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).containsExactly(file.location());
    }

    @Test
    void aReaderOfABusyTableRendersOnlyTheListThatItLoaded() {
        IntStream.range(0, 100).forEach(id -> lake.append(table, id));
        List<String> calls = new CopyOnWriteArrayList<>();
        IcebergService node = countingNode(calls);
        Table reader = new BaseTable(new EngineOperations(node, lake.store, table), "reader");
        lake.append(table, 100);
        node.loader().load(table);
        calls.clear();

        assertThat(MemoryLake.paths(reader.newScan())).hasSize(100);
        assertThat(calls).containsExactly("changes", "recordRendering");
    }

    @Test
    void soDoesAnotherNodeThatABalancerSendsItTo() {
        IntStream.range(0, 100).forEach(id -> lake.append(table, id));
        lake.node.loader().load(table);
        lake.append(table, 100);
        List<String> calls = new CopyOnWriteArrayList<>();

        assertThat(countingNode(calls).renderedObjects().resolve(table.id(), PromisedNames.list(100, 0), ""))
                .isPresent();
        assertThat(calls).containsExactly("load", "changes", "recordRendering");
    }

    @Test
    void inABurstThatOverflowsTheCacheACommitStillFindsTheHistoryThatItsLoadFetched() {
        Commit large = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder().putSummary("note", "x".repeat(50_000)))
                .build();
        List<String> calls = new CopyOnWriteArrayList<>();
        Catalog real = lake.catalog;
        IcebergService node = lake.newNode(
                new Catalog(
                        real.shards(),
                        noting(Tables.class, real.tables(), calls),
                        real.commits(),
                        real.pins(),
                        real.upkeep(),
                        real.inventory()),
                lake.store,
                new Settings(Map.of(IcebergSettings.CACHE_BYTES.key(), "2000000")));
        List<Table> engines = new ArrayList<>();

        for (int started = 0; started < 80; started++) {
            TableRef next = lake.create(Map.of());
            real.commits().commit(next, large);
            engines.add(new BaseTable(new EngineOperations(node, lake.store, next), "engine"));
            if (engines.size() > 8) {
                engines.removeFirst().newAppend().commit();
            }
        }

        assertThat(calls).doesNotContain("snapshots", "encodedSnapshots");
    }

    @Test
    void removingAFileRewritesOnlyItsManifest() {
        List<DataFile> files = bulkLoad();
        lake.commit(table, Operation.DELETE, List.of(), List.of(files.get(MANY_FILES / 2)));

        assertThat(writtenBy(() -> renderHead(lake.newNode())))
                .as("its manifest, the removal and the list")
                .hasSize(3);
        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .hasSize(MANY_FILES - 1)
                .doesNotContain(files.get(MANY_FILES / 2).location());
    }

    @Test
    void manifestsStayFewWhenEverySnapshotIsRead() {
        for (int id = 0; id < 600; id++) {
            lake.append(table, id);
            renderHead(lake.node);
        }
        Table engine = lake.engine(table);
        assertThat(engine.currentSnapshot().allManifests(engine.io())).hasSizeLessThan(16);
        assertThat(MemoryLake.paths(engine.newScan())).hasSize(600).doesNotHaveDuplicates();
    }

    @Test
    void walkingBackThroughUnrenderedHistoryDoesNotRenderEachSnapshotFromScratch() {
        int snapshots = 500;
        IntStream.range(0, snapshots).forEach(id -> lake.append(table, id));
        Table engine = lake.engine(table);

        long entries = 0;
        for (Snapshot snapshot : SnapshotUtil.currentAncestors(engine)) {
            entries += snapshot.allManifests(engine.io()).stream()
                    .filter(manifest -> manifest.snapshotId() == snapshot.snapshotId())
                    .mapToLong(manifest -> manifest.addedFilesCount() + manifest.existingFilesCount())
                    .sum();
        }
        assertThat(entries).as("from scratch it would be 125,250").isLessThan(20L * snapshots);
    }

    @Test
    void aLoadStaysSmallAfterManyCommitsAndSchemaChanges() {
        Commit empty = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();
        EngineOperations operations = EngineOperations.of(lake.engine(table));
        Schema schema = MemoryLake.SCHEMA;
        for (int change = 0; change < 1000; change++) {
            schema = new Schema(
                    schema.findField(1),
                    schema.findField(2),
                    NestedField.optional(3, "name" + change, Types.StringType.get()));
            lake.node
                    .committer()
                    .commit(
                            table,
                            new CommitRequest(
                                    List.of(), List.of(new AddSchema(schema), new SetCurrentSchema(-1)), List.of()));
            for (int commit = 0; commit < 100; commit++) {
                lake.catalog.commits().commit(table, empty);
            }
            lake.memory.tidy();
        }
        TableMetadata loaded = operations.refresh();

        assertThat(loaded.lastSequenceNumber()).isEqualTo(100_000);
        assertThat(loaded.schema().findField("name999")).isNotNull();
        assertThat(loaded.schemas()).hasSize(20);
        assertThat(loaded.snapshots())
                .hasSize(1000)
                .allMatch(snapshot -> loaded.schemasById().containsKey(snapshot.schemaId()));
        assertThat(EngineOperations.json(lake.node.loader().load(table))).hasSizeLessThan(600_000);
    }

    @Test
    void aHistoryOfHugeSummariesIsCutToFitAndIsTheSameOnEveryNode() {
        Settings small = new Settings(Map.of(IcebergSettings.CACHE_BYTES.key(), "8000000"));
        IcebergService warm = lake.newNode(lake.catalog, lake.store, small);
        Commit large = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder().putSummary("note", "x".repeat(50_000)))
                .build();
        for (int commit = 0; commit < 100; commit++) {
            lake.catalog.commits().commit(table, large);
            warm.loader().load(table);
        }
        String shown = EngineOperations.json(warm.loader().load(table));

        assertThat(shown).hasSizeBetween(500_000, 1_100_000).contains("\"current-snapshot-id\":100,");
        assertThat(EngineOperations.json(
                        lake.newNode(lake.catalog, lake.store, small).loader().load(table)))
                .isEqualTo(shown);
    }

    @Test
    void snapshotsWhoseSchemasDoNotFitLookExpiredUnlessTagged() {
        for (int change = 0; change < 60; change++) {
            Schema schema = new Schema(
                    MemoryLake.SCHEMA.findField(1),
                    MemoryLake.SCHEMA.findField(2),
                    NestedField.optional(3, "name", Types.StringType.get(), change + "x".repeat(500_000)));
            List<MetadataUpdate> updates = new ArrayList<>(List.of(new AddSchema(schema), new SetCurrentSchema(-1)));
            if (change == 2) {
                updates.addAll(TableMetadata.buildFrom(
                                EngineOperations.of(lake.engine(table)).current())
                        .setRef("old", SnapshotRef.tagBuilder(2).build())
                        .build()
                        .changes());
            }
            lake.node.committer().commit(table, new CommitRequest(List.of(), updates, List.of()));
            lake.append(table, change);
        }
        Table engine = lake.engine(table);

        assertThat(engine.schemas()).hasSizeLessThan(40);
        assertThat(engine.snapshots())
                .hasSizeLessThan(40)
                .allMatch(snapshot -> engine.schemas().containsKey(snapshot.schemaId()));
        assertThat(MemoryLake.paths(engine.newScan().useRef("old"))).hasSize(2);
    }

    @Test
    void readsDuringALongRenderingBuildOnIt() {
        lake.commit(
                table,
                Operation.APPEND,
                IntStream.range(0, MANY_FILES)
                        .mapToObj(id -> lake.dataFile(table, id))
                        .toList(),
                List.of());
        CompletableFuture<?> first = CompletableFuture.runAsync(() -> renderHead(lake.node));
        await().pollInterval(Duration.ofMillis(1))
                .until(() -> !lake.rendered(table).isEmpty());
        lake.append(table, 1);
        renderHead(lake.node);
        first.join();

        assertThat(lake.rendered(table))
                .filteredOn(object -> object.size() > 10_000)
                .hasSize(Math.ceilDiv(MANY_FILES, 8192));
    }

    private static <T> T noting(Class<T> type, T real, List<String> calls) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            calls.add(method.getName());
            return method.invoke(real, arguments);
        });
    }

    private IcebergService countingNode(List<String> calls) {
        Catalog real = lake.catalog;
        Catalog counted = new Catalog(
                real.shards(),
                noting(Tables.class, real.tables(), calls),
                noting(Commits.class, real.commits(), calls),
                noting(Pins.class, real.pins(), calls),
                real.upkeep(),
                real.inventory());
        IcebergService node = lake.newNode(counted, noting(ObjectStore.class, lake.store, calls), Settings.DEFAULTS);
        calls.clear();
        return node;
    }

    private List<DataFile> bulkLoad() {
        List<DataFile> files = IntStream.range(0, MANY_FILES)
                .mapToObj(id -> lake.dataFile(table, id))
                .toList();
        lake.commit(table, Operation.APPEND, files, List.of());
        renderHead(lake.node);
        return files;
    }

    private void renderHead(IcebergService node) {
        assertThat(node.renderedObjects().resolve(table.id(), PromisedNames.list(lake.head(table), 0), ""))
                .isPresent();
    }

    private List<StoredObject> writtenBy(Runnable action) {
        List<StoredObject> before = lake.rendered(table);
        action.run();
        renderHead(lake.node);
        return lake.rendered(table).stream()
                .filter(object -> !before.contains(object))
                .toList();
    }
}
