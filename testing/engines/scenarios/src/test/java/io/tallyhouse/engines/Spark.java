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
                "spark.sql.defaultCatalog", "tallyhouse"));
        settings.putAll(catalog("tallyhouse", lake, lake.credential(), "client"));
        settings.putAll(catalog("planned", lake, lake.credential(), "server"));
        settings.putAll(catalog("planned_reader", lake, lake.newReadersCredential(), "server"));
        settings.putAll(catalog("reader", lake, lake.newReadersCredential(), "client"));
        settings.putAll(catalog("tuned", lake, lake.credential(), "client"));
        settings.put("spark.sql.catalog.tuned.header.Tallyhouse-Spark-Guards", "selects");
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

    private static Map<String, String> catalog(String name, Lake lake, String credential, String planningMode) {
        String key = "spark.sql.catalog." + name;
        return Map.of(
                key,
                "org.apache.iceberg.spark.SparkCatalog",
                key + ".type",
                "rest",
                key + ".uri",
                lake.node().url().toString(),
                key + ".warehouse",
                lake.tenant().name(),
                key + ".credential",
                credential,
                key + ".cache-enabled",
                "false",
                key + ".default-namespace",
                "app",
                key + ".scan-planning-mode",
                planningMode);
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
