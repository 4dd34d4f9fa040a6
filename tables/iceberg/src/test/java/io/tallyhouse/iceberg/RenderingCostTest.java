package io.tallyhouse.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.compat.EngineProfile;
import io.tallyhouse.iceberg.metadata.MetadataText;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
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
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;

class RenderingCostTest {
    private static final int MANY_FILES = 30_000;

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());
    private final List<Commit> commits = new CopyOnWriteArrayList<>();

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
        assertThat(calls).as("on a node that has never seen the table").containsExactly("load", "names");

        calls.clear();
        engine.newAppend().appendFile(lake.dataFile(table, 1)).commit();
        assertThat(calls)
                .as("a load, the engine's list and manifest, the commit, a load, and the new list's files")
                .containsExactly("load", "find", "readAll", "find", "readAll", "commit", "load", "changes");
        assertThat(EngineOperations.json(node.loader().load(table)))
                .isEqualTo(EngineOperations.json(lake.newNode().loader().load(table)));
    }

    @Test
    void norIfItsJobTakesMinutes() {
        lake.append(table, 0);
        List<String> calls = new CopyOnWriteArrayList<>();
        Table engine = new BaseTable(new EngineOperations(countingNode(calls), lake.store, table), "engine");
        EngineOperations.of(engine).beforeNextCommit(() -> lake.memory.advance(Duration.ofMinutes(10)));

        engine.newAppend().appendFile(lake.dataFile(table, 1)).commit();

        assertThat(calls).contains("commit").doesNotContain("describe", "encodedSnapshots");
    }

    @Test
    void norForTheManifestsThatItUploadedThroughTheSameNode() {
        List<String> calls = new CopyOnWriteArrayList<>();
        IcebergService node = countingNode(calls);
        UploadReceipts receipts = new UploadReceipts(
                new ClusterSecret("x".repeat(32)), (_, receipt) -> receipt.setNumbering(Numbering.NONE));
        DataFile file = lake.dataFile(table, 0);
        Transaction append = new BaseTable(new EngineOperations(node, lake.store, table), "engine").newTransaction();
        append.newAppend().appendFile(file).commit();
        for (StoredObject object : lake.store.list(table.id().keyPrefix(), "", 100)) {
            SizedVersion version = new SizedVersion(object.key(), object.writeId(), object.size());
            node.renderedObjects()
                    .noteUpload(
                            object.key(),
                            receipts.issue(object),
                            object.key().endsWith(".avro") ? lake.store.readWhole(version) : ByteString.EMPTY);
        }

        append.commitTransaction();
        assertThat(commits.getLast().getKnownUploadsList())
                .extracting(known -> TablePaths.uri(table.id(), known.getPath()))
                .containsExactly(file.location());

        assertThat(calls).contains("commit").doesNotContain("find", "readAll");
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).containsExactly(file.location());
    }

    @Test
    void aLoadBringsTheFilesOfItsListToANodeThatHasNeverSeenTheTable() {
        Commit empty = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();
        IntStream.range(0, 100).forEach(_ -> lake.catalog.commits().commit(table, empty));
        List<String> paths = new ArrayList<>();
        for (int id = 0; id < 40; id++) {
            paths.add(lake.append(table, id).location());
            // The first finds no note of the head, and the second does.
            for (int visit = 0; visit < 2; visit++) {
                List<String> calls = new CopyOnWriteArrayList<>();
                Table engine = new BaseTable(new EngineOperations(countingNode(calls), lake.store, table), "engine");
                engine.currentSnapshot().allManifests(engine.io());

                assertThat(calls).as("file %d, visit %d", id, visit).doesNotContain("changes");
                assertThat(MemoryLake.paths(engine.newScan())).containsExactlyInAnyOrderElementsOf(paths);
            }
        }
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
                        real,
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
    void onlyTheLoadOfALargeTableTellsItsClientToWaitForTheFirstList() {
        Map<String, String> config = new HashMap<>();
        lake.append(table, 0);
        EngineProfile.PLAIN.configureStorage(config, lake.node.loader().load(table));
        assertThat(config).isEmpty();

        List<DataFile> files = IntStream.range(0, 10_000)
                .mapToObj(id -> lake.dataFile(table, id))
                .toList();
        lake.commit(table, Operation.APPEND, files, List.of());
        EngineProfile.PLAIN.configureStorage(config, lake.node.loader().load(table));

        assertThat(config)
                .containsEntry("s3.request-timeout", "122")
                .containsEntry("http-client.apache.socket-timeout-ms", "122000");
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
    void theSchemasOfATableThatKeepsGainingColumnsAreReadInBatchesAndCompressed() throws IOException {
        List<NestedField> columns = new ArrayList<>(MemoryLake.SCHEMA.columns());
        for (int change = 0; change < 100; change++) {
            for (int added = 0; added < 3; added++) {
                columns.add(NestedField.optional(columns.size() + 1, "é" + columns.size(), Types.StringType.get()));
            }
            List<MetadataUpdate> updates = List.of(new AddSchema(new Schema(columns)), new SetCurrentSchema(-1));
            lake.node.committer().commit(table, new CommitRequest(List.of(), updates, List.of()));
            lake.append(table, change);
        }
        List<String> calls = new CopyOnWriteArrayList<>();
        TableListing listing = countingNode(calls).loader().load(table);
        MetadataText text = new MetadataText(true);
        listing.writeMetadata(text);
        ByteString reply = text.finish();

        assertThat(calls).hasSizeLessThan(20);
        assertThat(new String(new GZIPInputStream(reply.newInput()).readAllBytes(), UTF_8))
                .isEqualTo(listing.metadataJson())
                .hasSizeGreaterThan(5 * reply.size());
        assertThat(TableMetadataParser.fromJson(listing.metadataJson()).schemas())
                .hasSize(100);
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

    private <T> T noting(Class<T> type, T real, List<String> calls) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            calls.add(method.getName());
            if (method.getName().equals("commit")) {
                commits.add((Commit) arguments[1]);
            }
            return method.invoke(real, arguments);
        });
    }

    private IcebergService countingNode(List<String> calls) {
        Catalog real = lake.catalog;
        Catalog counted = new Catalog(
                real,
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
