package io.tallyhouse.engines;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.FileContent;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("on-request")
class AllEnginesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = Lake.newCluster();

    @Test
    void oneTableThatAllHaveWrittenReadsTheSameEverywhereBeforeAndAfterCompaction() throws IOException {
        Lake lake = new Lake(CLUSTER);
        Table table =
                lake.create("shared", Map.of("compaction.enabled", "false", "write.update.mode", "merge-on-read"));
        table.updateSchema(schema -> schema.setIdentifierFields("id"));
        try (Spark spark = new Spark(lake);
                Flink flink = new Flink(lake);
                Trino trino = new Trino(lake)) {
            table.append(Clicks.rows(1, 2, 3, 4));
            spark.sql("UPDATE shared SET name = 'spark' WHERE id = 1");
            flink.sql("INSERT INTO shared /*+ OPTIONS('upsert-enabled' = 'true') */ VALUES (2, 'flink'), (5, 'flink')");
            trino.sql("UPDATE shared SET name = 'trino' WHERE id IN (3, 5)");
            Lake.appendEach(table, 6, 7);
            assertThat(table.files().stream().map(listed -> listed.file().content()))
                    .contains(FileContent.POSITION_DELETES, FileContent.EQUALITY_DELETES);

            List<Engine> engines = List.of(spark, flink, trino);
            assertSameEverywhere(table, engines, 7);
            Lake.enableCompaction(table);
            Lake.fillAndCompact(table, 8);
            assertSameEverywhere(table, engines, Lake.LAST_BEFORE_COMPACTION);
        }
    }

    private static void assertSameEverywhere(Table table, List<Engine> engines, long lastId) {
        List<String> expected = Stream.concat(
                        Stream.of("1|spark", "2|flink", "3|trino", "4|event 4", "5|trino"),
                        Lake.events(6, lastId).stream())
                .sorted()
                .toList();
        assertThat(Lake.rows(table)).isEqualTo(expected);
        for (Engine engine : engines) {
            assertThat(engine.rows("shared"))
                    .as(engine.getClass().getSimpleName())
                    .isEqualTo(expected);
        }
    }
}
