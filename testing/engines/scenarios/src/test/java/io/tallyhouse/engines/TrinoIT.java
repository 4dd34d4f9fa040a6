package io.tallyhouse.engines;

import static io.tallyhouse.engines.Lake.NO_COMPACTION;
import static io.tallyhouse.engines.Lake.events;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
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
