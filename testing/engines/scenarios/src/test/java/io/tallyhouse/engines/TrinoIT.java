package io.tallyhouse.engines;

import static io.tallyhouse.engines.Lake.NO_COMPACTION;
import static io.tallyhouse.engines.Lake.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.Table;
import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("on-request")
class TrinoIT extends BatchEngineContract<Trino> {
    @Override
    Trino start() throws IOException {
        return new Trino(lake);
    }

    @Override
    void removeOrphans(String table) {
        engine.sql("ALTER TABLE %s EXECUTE remove_orphan_files(retention_threshold => '0s')", table);
    }

    @Override
    void expireAllButTheHead(String table) {
        engine.sql("ALTER TABLE %s EXECUTE expire_snapshots(retention_threshold => '0s')", table);
    }

    @Override
    void purge(String table) {
        engine.sql("DROP TABLE %s", table);
    }

    @Test
    void aCreationThatFailsLeavesNoTableForItsRetryToFind() {
        String create =
                "CREATE TABLE IF NOT EXISTS retried AS SELECT CAST(s AS INT) AS n FROM UNNEST(ARRAY['%s']) t(s)";
        assertThatThrownBy(() -> engine.sql(create, "x")).hasMessageContaining("Cannot cast");

        engine.sql(create, "1");

        assertThat(engine.sql("SELECT n FROM retried")).containsExactly("1");
    }

    @Test
    void writesATableThatHasLostAFormerPartitionColumn() {
        var sql = lake.tenant().queries().in("app");
        sql.run("CREATE TABLE rebuilt PARTITIONED BY (p) AS SELECT 1 AS id, 2 AS p");
        sql.run("CREATE OR REPLACE TABLE rebuilt AS SELECT 5 AS id");

        KnownBug.stillFails("Type cannot be null", () -> engine.sql("INSERT INTO rebuilt VALUES 6"));
    }

    @Test
    void aDeleteByComparisonKeepsAPartitionOfNan() {
        lake.tenant()
                .queries()
                .in("app")
                .run("CREATE TABLE floats PARTITIONED BY (v) AS FROM (VALUES (1, 'nan'::DOUBLE), (2, 1)) t(id, v)");

        assertThatThrownBy(() -> engine.sql("DELETE FROM floats WHERE v >= 0"))
                .hasStackTraceContaining("partition of NaN");

        assertThat(engine.sql("SELECT id FROM floats")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void optimizesAndAnalyzesNativeFiles() {
        Table table = lake.create("optimized", NO_COMPACTION);
        Lake.appendEach(table, 1, 5);
        engine.sql("ALTER TABLE optimized EXECUTE optimize");
        engine.sql("ANALYZE optimized");

        assertThat(table.files().paths()).hasSize(1);
        assertThat(engine.sql("SHOW STATS FOR optimized")).anyMatch(row -> row.startsWith("id|null|5.0|"));
        assertThat(engine.rows("optimized")).isEqualTo(Lake.rows(table)).isEqualTo(events(1, 5));
    }
}
