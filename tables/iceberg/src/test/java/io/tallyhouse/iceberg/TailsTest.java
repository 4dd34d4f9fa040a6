package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** A snapshot with a few files more than a stored list is rendered without the store, and alike on every node. */
class TailsTest {
    private static final int TOO_MANY_TO_DERIVE = 260;

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "3"));

    @Test
    void aLoadStoresNothingWhateverWasCommitted() {
        appendMany(TOO_MANY_TO_DERIVE);

        lake.node.loader().load(table);

        assertThat(lake.rendered(table)).isEmpty();
    }

    @Test
    void smallAppendsStoreNothingAndShareRunsOfSeventeenFiles() {
        for (int id = 0; id < 36; id++) {
            if (id % 2 == 0) {
                lake.append(table, id);
            } else {
                lake.engine(table)
                        .newAppend()
                        .appendFile(lake.dataFile(table, id))
                        .commit();
            }
            assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                    .hasSize(id + 1)
                    .doesNotHaveDuplicates();
        }

        Table engine = lake.engine(table);
        assertThat(lake.rendered(table)).isEmpty();
        assertThat(engine.currentSnapshot().allManifests(engine.io()))
                .extracting(ManifestFile::sequenceNumber)
                .containsExactly(36L, 34L, 17L);
    }

    @Test
    void aRunOutlivesItsSnapshotButNotTheLastThatListsIt() {
        List<DataFile> bulk = appendMany(20);
        List<String> run = renderedPaths(lake.engine(table)).subList(1, 2);
        List<FoundObject> first = read(lake.node, run);
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        assertThat(renderedPaths(lake.engine(table))).containsAll(run);

        lake.collectAfter(MemoryLake.AGES, table);
        assertThat(lake.engine(table).snapshot(1)).isNull();
        assertThat(read(lake.newNode(), run)).isEqualTo(first);

        lake.commit(table, Operation.DELETE, List.of(), List.of(bulk.getFirst()));
        lake.engine(table)
                .updateSchema()
                .updateColumn("day", Types.LongType.get())
                .deleteColumn("name")
                .commit();
        IntStream.range(0, 5).forEach(id -> lake.commit(table, Operation.APPEND, List.of(), List.of()));
        lake.collectAfter(Duration.ofHours(23), table);
        assertThat(read(lake.node, run)).as("while a load holds it").isEqualTo(first);

        lake.collectAfter(MemoryLake.AGES, table);
        assertThat(lake.node.renderedObjects().resolve(table.id(), run.getFirst(), ""))
                .isEmpty();
    }

    @Test
    void theLargestRunOutlivesTheRemovalOfItsFiles() {
        int fitting = 0;
        for (int step = 1 << 14; step >= 16; step /= 2) {
            if (manifestOf(withStatistics(fitting + step)).contains("/run-")) {
                fitting += step;
            }
        }
        assertThat(manifestOf(withStatistics(fitting + 16))).doesNotContain("/run-");
        TableRef full = withStatistics(fitting);
        String run = manifestOf(full);
        Table engine = lake.engine(full);

        engine.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();

        assertThat(run).contains("/run-");
        assertThat(lake.newNode().renderedObjects().resolve(full.id(), run, "")).isPresent();
    }

    private TableRef withStatistics(int columnsInAll) {
        int files = 250;
        TableRef made = lake.create(Map.of());
        UpdateSchema widening = lake.engine(made).updateSchema();
        IntStream.range(0, 200).forEach(column -> widening.addColumn("c" + column, Types.LongType.get()));
        widening.commit();
        PartitionSpec spec = lake.engine(made).spec();
        List<DataFile> added = new ArrayList<>();
        for (int id = 0; id < files; id++) {
            Set<Integer> columns = ContiguousSet.closedOpen(4, 4 + (columnsInAll + id) / files);
            Map<Integer, Long> large = Maps.asMap(columns, _ -> 1L << 29);
            Map<Integer, ByteBuffer> bounds = Maps.asMap(columns, _ -> ByteBuffer.allocate(Long.BYTES));
            added.add(DataFiles.builder(spec)
                    .copy(lake.dataFile(made, id))
                    .withMetrics(new Metrics(
                            1L << 29, large, large, Maps.asMap(columns, _ -> 1L << 28), null, bounds, bounds))
                    .build());
        }
        lake.commit(made, Operation.APPEND, added, List.of());
        return made;
    }

    private String manifestOf(TableRef made) {
        Table engine = lake.engine(made);
        return engine.currentSnapshot()
                .allManifests(engine.io())
                .getFirst()
                .path()
                .substring(engine.location().length() + 1);
    }

    @Test
    void aRunThatHasLostAFileIsNotListedAgain() {
        List<DataFile> bulk = appendMany(20);
        MemoryLake.paths(lake.engine(table).newScan());
        lake.commit(table, Operation.DELETE, List.of(), List.of(bulk.getFirst()));
        lake.append(table, 1);

        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .hasSize(20)
                .doesNotContain(bulk.getFirst().location());
        assertThat(lake.rendered(table)).isEmpty();
    }

    /** If this fails, give the notes a new name, or those already in catalogs would list runs that no node can serve. */
    @Test
    void aRunAndItsNoteKeepTheirBytesForAsLongAsNotesKeepTheirName() {
        appendMany(20);
        MemoryLake.paths(lake.engine(table).newScan());

        assertThat(lake.catalog
                        .tables()
                        .latestRendering(table.id(), "list5", 1)
                        .orElseThrow()
                        .getView()
                        .getRunsList())
                .extracting(run ->
                        new String(run.toByteArray(), StandardCharsets.ISO_8859_1).replaceFirst("[0-9a-f]+-n0", ""))
                .extracting(run ->
                        Hashing.farmHashFingerprint64().hashUnencodedChars(run).toString())
                .containsExactly("ed9cdcdf92416f99");
    }

    @Test
    void aRunThatNoListHasNamedIsNotFound() {
        appendMany(20);
        for (String range : List.of("0-1-0-0", "5-1-0-0", "0-9-0-0", "0-1-7-0", "0-1-0-7")) {
            String path = "rendered/run-" + range + "-1-1-n0-0123456789abcdef.avro";
            assertThat(lake.node.renderedObjects().resolve(table.id(), path, ""))
                    .isEmpty();
        }
    }

    @Test
    void everyNodeGivesTheSameBytesWhateverBecomesOfTheTable() {
        List<DataFile> bulk = appendMany(TOO_MANY_TO_DERIVE);
        MemoryLake.paths(lake.engine(table).newScan());
        DataFile early = lake.append(table, 1);
        DataFile late = lake.dataFile(table, 2);
        lake.engine(table).newAppend().appendFile(late).commit();
        Table engine = lake.engine(table);
        List<String> paths = renderedPaths(engine);
        List<FoundObject> first = read(lake.node, paths);
        assertThat(first).extracting(found -> found.bytes() != null).containsExactly(true, true, false);

        lake.commit(table, Operation.REPLACE, List.of(lake.dataFile(table, 1)), List.of(early, late, bulk.getFirst()));
        lake.engine(table)
                .updateSchema()
                .updateColumn("day", Types.LongType.get())
                .commit();
        lake.engine(table)
                .updateSpec()
                .removeField("day")
                .addField(Expressions.bucket("id", 3))
                .commit();
        lake.engine(table)
                .updateSchema()
                .renameColumn("id", "key")
                .deleteColumn("name")
                .commit();
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        lake.collectAfter(Duration.ofHours(1), table);
        assertThat(read(lake.newNode(), paths)).isEqualTo(first);

        lake.memory.drop(table.id());
        lake.collectAfter(Duration.ofHours(23), table);
        assertThat(read(lake.newNode(), paths.reversed()).reversed()).isEqualTo(first);
    }

    @Test
    void aTailKeepsItsBaseLongAfterThatHasExpired() {
        appendMany(TOO_MANY_TO_DERIVE);
        MemoryLake.paths(lake.engine(table).newScan());
        IntStream.range(0, 5).forEach(id -> lake.append(table, id));
        List<String> paths = renderedPaths(lake.engine(table));
        List<StoredObject> stored = lake.rendered(table);

        lake.collectAfter(MemoryLake.AGES, table);

        assertThat(lake.rendered(table)).isEqualTo(stored);
        assertThat(read(lake.newNode(), paths)).hasSize(3);
    }

    @Test
    void aSnapshotThatLostAFileOfTheBaseHasNoTailOnIt() {
        List<DataFile> bulk = appendMany(TOO_MANY_TO_DERIVE);
        MemoryLake.paths(lake.engine(table).newScan());
        lake.commit(table, Operation.DELETE, List.of(), List.of(bulk.getFirst()));
        DataFile added = lake.append(table, 1);

        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .hasSize(TOO_MANY_TO_DERIVE)
                .contains(added.location())
                .doesNotContain(bulk.getFirst().location());
    }

    @Test
    void anEngineMayMergeATailAndARunIntoItsOwnManifest() {
        lake.engine(table)
                .updateProperties()
                .set(TableProperties.MANIFEST_MERGE_ENABLED, "true")
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
        appendMany(20);
        MemoryLake.paths(lake.engine(table).newScan());
        lake.append(table, 0);

        lake.newNode().committer().commit(table, appendRequest());

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(22);
        assertThat(lake.engine(table).currentSnapshot().summary()).containsEntry("added-data-files", "1");
    }

    @Test
    void aCopyOfTheRequestThatIsOvertakenServesTheWinnersList() {
        lake.append(table, 0);
        CommitRequest request = appendRequest();
        AtomicBoolean sent = new AtomicBoolean();
        ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (!sent.getAndSet(true)) {
                lake.node.committer().commit(table, request);
            }
            return method.invoke(lake.store, arguments);
        });
        IcebergService slow = lake.newNode(lake.catalog, store, Settings.DEFAULTS);

        slow.committer().commit(table, request);

        List<String> list = List.of(PromisedNames.list(2, 0));
        assertThat(sent).isTrue();
        assertThat(lake.head(table)).isEqualTo(2);
        assertThat(read(slow, list)).isEqualTo(read(lake.node, list));
    }

    @Test
    void aHeldListIsServedThoughAnOlderSnapshotGoesWhileItIsRenderedOnTheWay() {
        IntStream.range(0, 2).forEach(id -> lake.append(table, id));
        lake.node.loader().load(table);
        lake.append(table, 2);
        Catalog real = lake.catalog;
        long pin =
                real.pins().pin(table, OptionalLong.of(1), Duration.ofHours(2)).getNumber();
        Pins racing = Reflection.newProxy(Pins.class, (_, method, arguments) -> {
            if (!method.getName().equals("hold") || !arguments[1].equals(OptionalLong.of(1))) {
                return method.invoke(real.pins(), arguments);
            }
            lake.append(table, 3);
            lake.collectAfter(Duration.ofHours(1), table);
            Object notHeld = method.invoke(real.pins(), arguments);
            real.pins().release(table.id(), pin);
            return notHeld;
        });
        IcebergService node = lake.newNode(
                new Catalog(
                        real, real.shards(), real.tables(), real.commits(), racing, real.upkeep(), real.inventory()),
                lake.store,
                Settings.DEFAULTS);
        assertThat(node.renderedObjects().resolve(table.id(), PromisedNames.list(3, 0), ""))
                .as("the first step of a walk backwards")
                .isPresent();

        assertThat(node.renderedObjects().resolve(table.id(), PromisedNames.list(2, 0), ""))
                .isPresent();
        assertThat(lake.head(table)).as("the race took place").isEqualTo(4);
    }

    private List<DataFile> appendMany(int count) {
        List<DataFile> files = IntStream.range(0, count)
                .mapToObj(id -> lake.dataFile(table, id))
                .toList();
        lake.commit(table, Operation.APPEND, files, List.of());
        return files;
    }

    /** The head's list, and then its manifests. */
    private static List<String> renderedPaths(Table engine) {
        Snapshot head = engine.currentSnapshot();
        return Stream.concat(
                        Stream.of(head.manifestListLocation()),
                        head.allManifests(engine.io()).stream().map(ManifestFile::path))
                .map(location -> location.substring(engine.location().length() + 1))
                .toList();
    }

    private List<FoundObject> read(IcebergService node, List<String> paths) {
        return paths.stream()
                .map(path ->
                        node.renderedObjects().resolve(table.id(), path, "").orElseThrow())
                .toList();
    }

    private CommitRequest appendRequest() {
        Table engine = lake.engine(table);
        Snapshot snapshot =
                engine.newAppend().appendFile(lake.dataFile(table, 1)).apply();
        TableMetadata base = EngineOperations.of(engine).current();
        List<MetadataUpdate> updates = TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build()
                .changes();
        return CommitRequest.of(
                new UpdateTableRequest(UpdateRequirements.forUpdateTable(base, updates), updates), Optional.empty());
    }
}
