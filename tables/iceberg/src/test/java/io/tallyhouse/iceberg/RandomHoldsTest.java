package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlapping holds share manifests, and end in any order relative to expiry, rendering and collection. */
class RandomHoldsTest {
    private static final Duration HOLD = Duration.ofHours(25);
    private static final int STEPS = 250;

    private record Load(Table engine, List<String> paths, Duration at) {}

    private final MemoryLake lake = new MemoryLake();
    private final List<DataFile> live = new ArrayList<>();
    private final List<Load> loads = new ArrayList<>();
    private Duration now = Duration.ZERO;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6})
    void everyLoadCanBeScannedUntilItsHoldEndsAndThenNothingIsLeft(int retained) {
        Random random = new Random(retained);
        TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", Integer.toString(retained)));
        IcebergService other = lake.newNode();
        live.add(lake.append(table, 0));
        int scans = 0;
        for (int step = 0; step < STEPS; step++) {
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> live.add(lake.append(table, step));
                case 3 -> replaceSome(table, random);
                case 4 -> loads.add(new Load(lake.engine(table), livePaths(), now));
                case 5 -> {
                    long snapshotId = Math.max(1, lake.head(table) - random.nextInt(12));
                    var _ = other.renderedObjects().resolve(table.id(), PromisedNames.list(snapshotId, 0), "");
                }
                default -> scans += collectAndScan(table, Duration.ofMinutes(random.nextInt(600)));
            }
        }
        assertThat(scans).isGreaterThan(40);

        lake.memory.drop(table.id());
        lake.collectAfter(MemoryLake.AGES, table);
        assertThat(lake.rendered(table)).isEmpty();
    }

    @Test
    void aScanThatOutlivesItsHoldFindsAManifestGone() {
        TableRef table = lake.create(Map.of("history.expire.max-snapshots-to-keep", "1"));
        DataFile file = lake.append(table, 0);
        Table engine = lake.engine(table);
        assertThat(engine.currentSnapshot().allManifests(engine.io())).hasSize(1);
        lake.commit(table, Operation.DELETE, List.of(), List.of(file));

        lake.collectAfter(HOLD, table);
        assertThat(MemoryLake.paths(engine.newScan())).hasSize(1);
        lake.collectAfter(HOLD, table);
        assertThatThrownBy(() -> MemoryLake.paths(engine.newScan())).isInstanceOf(NotFoundException.class);
    }

    private void replaceSome(TableRef table, Random random) {
        Collections.shuffle(live, random);
        List<DataFile> inputs = live.subList(0, 1 + random.nextInt(Math.min(4, live.size())));
        DataFile output = lake.dataFile(table, random.nextInt(3));
        lake.commit(table, Operation.OVERWRITE, List.of(output), inputs);
        inputs.clear();
        live.add(output);
    }

    private int collectAndScan(TableRef table, Duration wait) {
        lake.collectAfter(wait, table);
        now = now.plus(wait);
        loads.removeIf(load -> now.minus(load.at()).compareTo(HOLD) > 0);
        for (Load load : loads) {
            assertThat(MemoryLake.paths(throughColdNode(load.engine(), table).newScan()))
                    .containsExactlyInAnyOrderElementsOf(load.paths());
            assertThat(MemoryLake.paths(load.engine().newScan()))
                    .containsExactlyInAnyOrderElementsOf(load.paths())
                    .allMatch(path -> load.engine().io().newInputFile(path).exists());
        }
        return loads.size();
    }

    /** The same load, as a node that remembers nothing serves its files. */
    private Table throughColdNode(Table engine, TableRef table) {
        TableMetadata loaded = TableMetadataParser.fromJson(
                TableMetadataParser.toJson(EngineOperations.of(engine).current()));
        FileIO io = new EngineFileIO(lake.newNode().renderedObjects(), lake.store, table.id(), "");
        return new BaseTable(new StaticTableOperations(loaded, io, null), "cold");
    }

    private List<String> livePaths() {
        return live.stream().map(DataFile::location).toList();
    }
}
