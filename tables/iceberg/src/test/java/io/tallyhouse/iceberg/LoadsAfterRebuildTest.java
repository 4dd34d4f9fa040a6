package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;

/** Engines and nodes that remember what a rebuild has lost. */
final class LoadsAfterRebuildTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void anEngineCommitsAndWalksHistoryAcrossTheGap() {
        DataFile first = lake.append(table, 1);
        DataFile second = lake.append(table, 2);
        Runnable rebuild = lake.memory.groups().saveForRebuild(1);
        String locationBefore = lake.node.loader().load(table).metadataLocation();
        lake.append(table, 3);
        lake.engine(table)
                .updateSchema()
                .addColumn("lost", Types.LongType.get())
                .commit();
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(3);
        rebuild.run();

        assertThat(lake.node.loader().load(table).metadataLocation()).isNotEqualTo(locationBefore);
        Table engine = lake.engine(table);
        DataFile third = lake.dataFile(table, 4);
        engine.newAppend().appendFile(third).commit();
        engine.updateSchema().addColumn("kept", Types.StringType.get()).commit();
        List<String> later = LongStream.range(5, 45)
                .mapToObj(id -> lake.append(table, id).location())
                .toList();
        engine.refresh();

        assertThat(engine.schema().findField("kept")).isNotNull();
        assertThat(SnapshotUtil.currentAncestors(engine)).hasSize(43);
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(1))).containsExactly(first.location());
        assertThat(MemoryLake.paths(engine.newScan().useSnapshot(lake.head(table) - 2)))
                .hasSize(41);
        assertThat(MemoryLake.paths(engine.newIncrementalAppendScan().fromSnapshotExclusive(1)))
                .hasSize(42)
                .containsAll(later)
                .contains(second.location(), third.location());

        engine.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .retainLast(41)
                .cleanupLevel(CleanupLevel.NONE)
                .commit();
        assertThat(lake.engine(table).snapshots()).hasSize(41);
    }

    @Test
    void renderedFilesThatTheStoreHasLostAreMadeAgain() {
        DataFile first = lake.append(table, 1);
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(1);
        lake.store.deleteAll(lake.rendered(table).stream()
                .map(object -> new ObjectVersion(object.key(), object.writeId()))
                .toList());

        lake.memory.beginEra(1);

        assertThat(MemoryLake.paths(lake.engine(table).newScan())).containsExactly(first.location());
        DataFile second = lake.append(table, 2);
        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .containsExactlyInAnyOrder(first.location(), second.location());
    }

    @Test
    void theFirstSnapshotOfATableThatWasEmptyHasNoParent() {
        Runnable rebuild = lake.memory.groups().saveForRebuild(1);
        lake.append(table, 1);
        rebuild.run();

        DataFile file = lake.dataFile(table, 2);
        lake.engine(table).newAppend().appendFile(file).commit();
        lake.append(table, 3);

        List<Snapshot> snapshots = ImmutableList.copyOf(lake.engine(table).snapshots());
        assertThat(snapshots).hasSize(2);
        assertThat(snapshots.getFirst().parentId()).isNull();
        assertThat(snapshots.getFirst().sequenceNumber()).isGreaterThan(1);
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2).contains(file.location());
    }
}
