package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.Query;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the stock JDBC driver gets wrong once its URL allows writes. It sends nothing for either call. */
class AllowedFlightWritesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("sql.threads", 1);

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @Test
    void aRollbackUndoesAWrite() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.executeUpdate("DELETE FROM t");
            connection.rollback();
        }
        List<String> left = sql.rows("SELECT count(*) FROM t");

        KnownBug.stillFails("[0]", () -> assertThat(left).containsExactly("[1]"));
    }

    @Test
    void aWriteIsCancelledWithItsStatement() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            Thread client = Thread.startVirtualThread(
                    () -> catchThrowable(() -> statement.executeUpdate(FlightSqlIT.ENDLESS_WRITE)));
            Query write = FlightSqlIT.awaitWrite(sql);

            statement.cancel();
            String state = write.status(Duration.ofSeconds(3)).state();
            write.cancel();
            client.join();

            KnownBug.stillFails("\"running\"", () -> assertThat(state).isEqualTo("cancelled"));
        }
    }

    private Connection connect() throws IOException, SQLException {
        URI flight = ClusterFile.read(CLUSTER.directory()).nodes().getFirst().flightUrl();
        return DriverManager.getConnection(
                "jdbc:arrow-flight-sql://%s?namespace=app&allowWrites=true&useEncryption=false&token=%s"
                        .formatted(flight.getAuthority(), sql.tenant().token()));
    }
}
