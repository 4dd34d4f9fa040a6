package io.tallyhouse.engines;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** A Trino server of one node, reached through JDBC. */
final class Trino implements Engine {
    private static final String VERSION = "476";

    private final int port;
    private final EngineProcess process;

    Trino(Lake lake) throws IOException {
        Path unpacked = Path.of("../trino/target").toRealPath();
        Path directory = EngineProcess.newDirectory("trino");
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("plugin")).resolve("iceberg"),
                unpacked.resolve("trino-iceberg-" + VERSION));
        Path catalogs = Files.createDirectories(directory.resolve("etc/catalog"));
        Files.writeString(catalogs.resolve("tallyhouse.properties"), """
                connector.name=iceberg
                iceberg.catalog.type=rest
                iceberg.rest-catalog.uri=%s
                iceberg.rest-catalog.warehouse=%s
                iceberg.rest-catalog.security=OAUTH2
                iceberg.rest-catalog.oauth2.credential=%s
                iceberg.rest-catalog.vended-credentials-enabled=true
                fs.native-s3.enabled=true
                s3.endpoint=%s
                s3.region=us-east-1
                s3.path-style-access=true
                iceberg.expire-snapshots.min-retention=0s
                iceberg.remove-orphan-files.min-retention=0s
                """.formatted(
                        lake.node().url(),
                        lake.tenant().name(),
                        lake.credential(),
                        lake.node().s3Url()));
        Path config = Files.writeString(directory.resolve("etc/config.properties"), """
                node.environment=test
                node.bind-ip=127.0.0.1
                node.internal-address=127.0.0.1
                http-server.http.port=%d
                discovery.uri=http://127.0.0.1:%1$d
                log.enable-console=true
                """.formatted(port));
        process = new EngineProcess(
                lake,
                directory,
                unpacked.resolve("trino-server-core-" + VERSION + "/lib/*").toString(),
                "io.trino.server.TrinoServer",
                Map.of("config", config.toString(), "jdk.attach.allowAttachSelf", "true"));
        await().atMost(PATIENCE)
                .failFast(process::requireAlive)
                .ignoreException(StatementFailed.class)
                .untilAsserted(() -> sql("SELECT count(*) FROM system.runtime.nodes"));
    }

    @Override
    public List<String> sql(String statement, Object... values) {
        String text = statement.formatted(values);
        try (Connection connection =
                        DriverManager.getConnection("jdbc:trino://127.0.0.1:" + port + "/tallyhouse/app?user=test");
                Statement running = connection.createStatement()) {
            return running.execute(text) ? rows(running.getResultSet()) : List.of();
        } catch (SQLException problem) {
            throw new StatementFailed(text, Throwables.getStackTraceAsString(problem));
        }
    }

    @Override
    public String atSnapshot(String table, long icebergSnapshotId) {
        return "%s FOR VERSION AS OF BIGINT '%d'".formatted(table, icebergSnapshotId);
    }

    @Override
    public void close() {
        process.kill();
    }

    private static List<String> rows(ResultSet result) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner("|");
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows;
    }
}
