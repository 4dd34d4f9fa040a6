package io.tallyhouse.engines;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Flink, with a small cluster inside its process for each job. It starts in batch mode. */
final class Flink implements Engine {
    private static final Map<String, String> BATCH = Map.of("execution.runtime-mode", "batch");

    private final EngineProcess process;

    Flink(Lake lake) throws IOException {
        this(lake, BATCH);
    }

    Flink(Lake lake, Map<String, String> extraSettings) throws IOException {
        Map<String, String> settings = new HashMap<>(Map.of(
                "parallelism.default", "1",
                "table.exec.iceberg.infer-source-parallelism", "false",
                "rest.address", "127.0.0.1",
                "rest.bind-address", "127.0.0.1",
                "jobmanager.bind-host", "127.0.0.1",
                "taskmanager.host", "127.0.0.1",
                "taskmanager.bind-host", "127.0.0.1",
                "org.slf4j.simpleLogger.defaultLogLevel", "warn"));
        settings.putAll(extraSettings);
        process = new EngineProcess(
                lake,
                EngineProcess.newDirectory("flink"),
                EngineProcess.classPathOf("flink"),
                "io.tallyhouse.engines.FlinkShell",
                settings);
        sql("""
                CREATE CATALOG tallyhouse WITH ('type' = 'iceberg', 'catalog-type' = 'rest', 'uri' = '%s',
                  'warehouse' = '%s', 'credential' = '%s', 'cache-enabled' = 'false', 'default-database' = 'app')
                """, lake.node().url(), lake.tenant().name(), lake.credential());
        sql("USE CATALOG tallyhouse");
    }

    @Override
    public List<String> sql(String statement, Object... values) {
        return process.run(statement.formatted(values));
    }

    @Override
    public String atSnapshot(String table, long icebergSnapshotId) {
        return "%s /*+ OPTIONS('snapshot-id' = '%d') */".formatted(table, icebergSnapshotId);
    }

    @Override
    public void close() {
        process.kill();
    }
}
