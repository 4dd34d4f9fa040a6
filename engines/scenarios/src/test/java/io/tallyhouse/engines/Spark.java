package io.tallyhouse.engines;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Spark in local mode. */
final class Spark implements Engine {
    private final EngineProcess process;

    Spark(Lake lake) throws IOException {
        Map<String, String> settings = new HashMap<>(Map.of(
                "spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
                "spark.sql.catalog.tallyhouse", "org.apache.iceberg.spark.SparkCatalog",
                "spark.sql.catalog.tallyhouse.type", "rest",
                "spark.sql.catalog.tallyhouse.uri", lake.node().url().toString(),
                "spark.sql.catalog.tallyhouse.warehouse", lake.tenant().name(),
                "spark.sql.catalog.tallyhouse.credential", lake.credential(),
                "spark.sql.catalog.tallyhouse.cache-enabled", "false",
                "spark.sql.catalog.tallyhouse.default-namespace", "app",
                "spark.sql.defaultCatalog", "tallyhouse"));
        settings.putAll(Map.of(
                "spark.master", "local[2]",
                "spark.driver.host", "127.0.0.1",
                "spark.driver.bindAddress", "127.0.0.1",
                "spark.ui.enabled", "false",
                // Otherwise orphan removal refuses a cut-off of less than a day ago.
                "spark.testing", "true",
                "spark.sql.shuffle.partitions", "2",
                // Compiling a query takes longer than running it on so few rows.
                "spark.sql.codegen.wholeStage", "false"));
        process = new EngineProcess(
                lake,
                EngineProcess.newDirectory("spark"),
                EngineProcess.classPathOf("spark"),
                "io.tallyhouse.engines.SparkShell",
                settings);
    }

    @Override
    public List<String> sql(String statement, Object... values) {
        return process.run(statement.formatted(values));
    }

    @Override
    public String atSnapshot(String table, long icebergSnapshotId) {
        return table + " VERSION AS OF " + icebergSnapshotId;
    }

    /** Has the statement planned, then does something else, and only then lets its tasks run. */
    List<String> sqlOvertakenBy(Runnable meanwhile, String statement, Object... values) {
        sql("stall " + statement, values);
        try {
            meanwhile.run();
        } catch (RuntimeException | AssertionError problem) {
            sql("resume");
            throw problem;
        }
        return sql("resume");
    }

    @Override
    public void close() {
        process.kill();
    }
}
