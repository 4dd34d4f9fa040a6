package io.tallyhouse.iceberg;

import static org.apache.iceberg.expressions.Expressions.lessThan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.iceberg.plan.PlanPage;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.Test;

/** Bounds leave NaNs out, and engines take a file that does not count them for one that has none. */
class UncountedNansTest {
    private static final Types.DoubleType DOUBLE = Types.DoubleType.get();

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.memory.createTable(
            new Schema(Types.NestedField.optional(1, "v", DOUBLE)), PartitionSpec.unpartitioned(), Map.of());

    @Test
    void anEngineDeletesAWholeFileByItsBoundsOnlyIfItCountsItsNans() {
        append("counted", Map.of(1, 0L));
        deleteBelowFive();
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).isEmpty();

        append("uncounted", Map.of());
        assertThatThrownBy(this::deleteBelowFive).hasMessageContaining("some, but not all");
    }

    @Test
    void aPlanShowsNoSuchBounds() {
        append("uncounted", Map.of());

        PlanPage page = lake.node
                .planner()
                .plan(
                        table,
                        PlanTableScanRequest.builder()
                                .withStatsFields(List.of("v"))
                                .build());

        String reply = JsonUtil.generate(
                json -> {
                    json.writeStartObject();
                    page.writeFields(json);
                    json.writeEndObject();
                },
                false);
        assertThat(reply).contains("null-value-counts").doesNotContain("bounds");
    }

    private void deleteBelowFive() {
        lake.engine(table).newDelete().deleteFromRowFilter(lessThan("v", 5.0)).commit();
    }

    private void append(String name, Map<Integer, Long> nans) {
        Metrics metrics = new Metrics(
                3L,
                null,
                Map.of(1, 3L),
                Map.of(1, 0L),
                nans,
                Map.of(1, Conversions.toByteBuffer(DOUBLE, 1.0)),
                Map.of(1, Conversions.toByteBuffer(DOUBLE, 2.0)));
        lake.engine(table)
                .newFastAppend()
                .appendFile(DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath(lake.upload(table, "data/" + name + ".parquet"))
                        .withFileSizeInBytes(1)
                        .withMetrics(metrics)
                        .build())
                .commit();
    }
}
