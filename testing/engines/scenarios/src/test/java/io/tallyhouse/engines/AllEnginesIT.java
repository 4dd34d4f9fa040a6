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
            changeANullPartition(lake, spark, flink, trino);
        }
    }

    /** Flink and Trino would fail on the lists that guard Spark, and send no header to say so. */
    private static void changeANullPartition(Lake lake, Spark spark, Flink flink, Trino trino) {
        spark.sql("CREATE TABLE sparse (id BIGINT, name STRING) PARTITIONED BY (name)");
        spark.sql("INSERT INTO sparse VALUES (1, NULL), (2, NULL), (3, NULL), (4, 'a'), (5, 'b')");
        flink.sql("INSERT INTO sparse VALUES (6, CAST(NULL AS STRING))");
        trino.sql("DELETE FROM sparse WHERE id = 1");
        trino.sql("UPDATE sparse SET id = 7 WHERE id = 2");
        trino.sql("DELETE FROM sparse WHERE name <> 'a'");

        for (Engine engine : List.of(spark, flink, trino)) {
            assertThat(engine.rows("sparse")).containsExactly("3|null", "4|a", "6|null", "7|null");
        }
        trino.sql("ALTER TABLE sparse EXECUTE optimize WHERE name IS NULL");
        assertThat(Lake.rows(lake.table("sparse"))).containsExactly("3|null", "4|a", "6|null", "7|null");
        assertThat(trino.sql("SELECT partition.name, record_count FROM \"sparse$partitions\""))
                .containsExactlyInAnyOrder("null|3", "a|1");
        assertThat(trino.sql("SELECT partition.name FROM \"sparse$files\" WHERE content = 0"))
                .containsExactlyInAnyOrder("null", "a");
        flink.sql("INSERT OVERWRITE sparse VALUES (8, CAST(NULL AS STRING))");
        assertThat(spark.rows("sparse")).containsExactly("4|a", "8|null");

        trino.sql(
                "CREATE TABLE dated WITH (partitioning = ARRAY['month(d)']) AS SELECT * FROM (VALUES (1, DATE '1970-02-01'), (2, DATE '1970-02-01'), (3, NULL)) t(id, d)");
        trino.sql("DELETE FROM dated WHERE id <> 2");
        assertThat(trino.sql("SELECT DISTINCT partition.d_month FROM \"dated$files\""))
                .contains("1");
        assertThat(trino.sql("SELECT partition.d_month FROM \"dated$partitions\""))
                .contains("1");
        trino.sql("ALTER TABLE dated SET PROPERTIES partitioning = ARRAY[]");
        assertThat(flink.sql("SELECT id FROM dated")).containsExactly("2");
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
