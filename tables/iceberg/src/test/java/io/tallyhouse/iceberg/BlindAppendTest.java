package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.SnapshotView;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.runtime.Settings;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** An engine's append that others have overtaken. */
class BlindAppendTest {
    private final MemoryLake lake = new MemoryLake();
    private TableRef table = create(Map.of());

    @Test
    void itLandsOnTheHeadOnceAndKeepsItsId() {
        DataFile compacted = lake.append(table, 0);
        DataFile late = lake.dataFile(table, 1);
        Table engine = lake.engine(table);
        Snapshot snapshot = engine.newAppend().appendFile(late).apply();
        Runnable send = prepared(engine, snapshot);
        DataFile output = lake.dataFile(table, 0);
        lake.commit(table, Operation.REPLACE, List.of(output), List.of(compacted));
        lake.engine(table).updateSchema().addColumn("x", Types.LongType.get()).commit();

        send.run();
        send.run();

        assertThat(lake.head(table)).isEqualTo(3);
        assertThat(engine.currentSnapshot())
                .returns(snapshot.snapshotId(), Snapshot::snapshotId)
                .returns(2L, Snapshot::parentId)
                .returns(engine.schema().schemaId(), Snapshot::schemaId);
        assertThat(MemoryLake.paths(engine.newScan())).containsExactlyInAnyOrder(output.location(), late.location());
        assertThat(MemoryLake.tasks(engine.newIncrementalAppendScan().fromSnapshotExclusive(2)))
                .singleElement()
                .returns(3L, task -> task.file().dataSequenceNumber());
    }

    @Test
    void aFirstAppendDoesNotReplaceWhatOvertookIt() {
        Runnable send = preparedAppend();
        lake.append(table, 0);

        send.run();

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2);
        assertThat(lake.engine(table).currentSnapshot().parentId()).isEqualTo(1);
    }

    @Test
    void itsParentMayHaveExpiredWhileItsLoadHoldsIt() {
        table = create(Map.of("history.expire.max-snapshots-to-keep", "1"));
        lake.append(table, 0);
        Runnable send = preparedAppend();
        lake.append(table, 2);
        lake.collectAfter(Duration.ofHours(1), table);
        assertThat(lake.engine(table).snapshot(1)).isNull();

        send.run();

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(3);
    }

    @Test
    void itIsRefusedByDefault() {
        table = lake.create(Map.of());
        lake.append(table, 0);
        assertRefusedOnceOvertaken(preparedAppend());
    }

    @Test
    void byDefaultItLandsOverCompactionsAndIsStillAnEdit() {
        table = lake.create(Map.of());
        DataFile first = lake.append(table, 0);
        Runnable send = preparedAppend();
        DataFile output = compact(compact(first));

        send.run();
        send.run();

        assertThat(lake.head(table)).isEqualTo(4);
        assertThat(MemoryLake.tasks(lake.engine(table).newScan()))
                .hasSize(2)
                .filteredOn(task -> !task.file().location().equals(output.location()))
                .singleElement()
                .returns(4L, task -> task.file().dataSequenceNumber());
        FileScan readBefore = FileScan.newBuilder().setSnapshotId(3).build();
        assertThat(lake.catalog.tables().editsAfter(table, readBefore).getOverlaps())
                .isTrue();
    }

    @Test
    void butNotOverAnAppendThatCompactionHasMergedSince() {
        table = lake.create(Map.of());
        lake.append(table, 0);
        Runnable send = preparedAppend();
        compact(lake.append(table, 3));

        assertThatThrownBy(send::run).hasMessageContaining("branch main has changed");
    }

    @Test
    void norOverAnAppendThatLandsAfterTheCompactionsWereChecked() {
        table = lake.create(Map.of());
        DataFile first = lake.append(table, 0);
        Catalog real = lake.catalog;
        Commits overtaken = Reflection.newProxy(Commits.class, (_, method, arguments) -> {
            if (method.getName().equals("commit") && ((Commit) arguments[1]).getBaseSnapshotId() != 1) {
                lake.append(table, 2);
            }
            try {
                return method.invoke(real.commits(), arguments);
            } catch (InvocationTargetException refused) {
                throw refused.getCause();
            }
        });
        IcebergService node = lake.newNode(
                new Catalog(
                        real, real.shards(), real.tables(), overtaken, real.pins(), real.upkeep(), real.inventory()),
                lake.store,
                Settings.DEFAULTS);
        Table engine = new BaseTable(new EngineOperations(node, lake.store, table), "engine");
        Runnable send = prepared(
                engine, engine.newAppend().appendFile(lake.dataFile(table, 1)).apply());
        compact(first);

        assertThatThrownBy(send::run).hasMessageContaining("branch main has changed");
        assertThat(lake.head(table)).isEqualTo(3);
    }

    private DataFile compact(DataFile input) {
        DataFile output = lake.dataFile(table, 0);
        lake.commit(table, Operation.REPLACE, List.of(output), List.of(input));
        return output;
    }

    @Test
    void itIsRefusedOnceThePropertyIsOff() {
        Runnable send = preparedAppend();
        lake.engine(table).updateProperties().remove(Definitions.BLIND_APPENDS).commit();
        assertRefusedOnceOvertaken(send);
    }

    @Test
    void norDoesItLandOnANodeThatHasYetToHearOfThat() {
        lake.append(table, 0);
        Runnable send = preparedAppend();
        Table elsewhere = new BaseTable(new EngineOperations(lake.newNode(), lake.store, table), "elsewhere");
        elsewhere.updateProperties().remove(Definitions.BLIND_APPENDS).commit();
        assertRefusedOnceOvertaken(send);
    }

    @Test
    void aCommitThatAlsoRemovesIsStillRefused() {
        DataFile old = lake.append(table, 0);
        Table engine = lake.engine(table);
        assertRefusedOnceOvertaken(prepared(
                engine,
                engine.newOverwrite()
                        .deleteFile(old)
                        .addFile(lake.dataFile(table, 1))
                        .apply()));
    }

    @Test
    void itIsRefusedAfterAReplacementThatTheDefinitionDoesNotRecord() {
        lake.append(table, 0);
        Runnable send = preparedAppend();
        SnapshotDraft.Builder replacement = SnapshotDraft.newBuilder()
                .setOperation(Operation.OVERWRITE)
                .setView(SnapshotView.newBuilder().setReplacesTable(true));
        lake.catalog
                .commits()
                .commit(
                        table,
                        Commit.newBuilder()
                                .setBaseSnapshotId(1)
                                .addSnapshots(replacement)
                                .build());
        lake.engine(table).updateSchema().addColumn("x", Types.LongType.get()).commit();

        assertRefusedOnceOvertaken(send);
    }

    @Test
    void anEnginesAppendIsAnEditUnlessAStreamMadeItOrTheTableCallsItBlind() {
        assertThat(isEdit(lake.create(Map.of()), "app-id")).isTrue();
        assertThat(isEdit(lake.create(Map.of()), "flink.job-id")).isFalse();
        assertThat(isEdit(table, "app-id")).isFalse();
    }

    private boolean isEdit(TableRef appended, String summaryKey) {
        lake.engine(appended)
                .newAppend()
                .appendFile(lake.dataFile(appended, 1))
                .set(summaryKey, "7")
                .commit();
        return lake.catalog
                .tables()
                .editsAfter(appended, FileScan.getDefaultInstance())
                .getOverlaps();
    }

    @Test
    void aValueThatIsNoBooleanIsRefused() {
        assertThatThrownBy(() -> create(Map.of(Definitions.BLIND_APPENDS, "yes")))
                .hasMessageContaining("must be true or false");
    }

    private void assertRefusedOnceOvertaken(Runnable send) {
        lake.append(table, 2);
        long head = lake.head(table);
        assertThatThrownBy(send::run).hasMessageContaining("branch main has changed");
        assertThat(lake.head(table)).isEqualTo(head);
    }

    private TableRef create(Map<String, String> others) {
        Map<String, String> properties = new HashMap<>(others);
        properties.putIfAbsent(Definitions.BLIND_APPENDS, "true");
        return lake.create(properties);
    }

    private Runnable preparedAppend() {
        Table engine = lake.engine(table);
        return prepared(
                engine, engine.newAppend().appendFile(lake.dataFile(table, 1)).apply());
    }

    /** The request as the engine would send it now, with no retry. */
    private static Runnable prepared(Table engine, Snapshot snapshot) {
        EngineOperations operations = EngineOperations.of(engine);
        TableMetadata base = operations.current();
        List<MetadataUpdate> updates = TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build()
                .changes();
        return () -> operations.send(UpdateRequirements.forUpdateTable(base, updates), updates);
    }
}
