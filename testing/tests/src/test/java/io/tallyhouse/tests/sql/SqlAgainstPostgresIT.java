package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tallyhouse.bench.iceberg.Children;
import io.tallyhouse.bench.iceberg.Postgres;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An oracle that shares no code with DuckDB. One driver sends the same statements to a node and to PostgreSQL. */
class SqlAgainstPostgresIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private static final Pattern PARAMETER = Pattern.compile("\\$([^$]*)\\$");

    private static final String TIME_FORMATS = """
            01 Mon
            MI:00
            YYYY-MM-DD"T"HH24:MI:SS.US
            yyyy/mm/dd hh:mi:ss.ms am, HH12 PM
            MONTH Month month MON Mon mon DAY Day day DY Dy dy
            FMMonth FMDD, FMYYYY FMHH24:FMMI FMday
            IYYY-"W"IW-ID "Q"Q W WW FMWW D DDD YY
            DD% "it''s \\"MM\\"" é""";

    /** For a longer search, set {@code -Dqueries.seed} and {@code -Dqueries.count}. */
    @Test
    void generatedReadsAndWritesGivePostgresRows() throws IOException, InterruptedException, SQLException {
        var tenant = CLUSTER.newTenant();
        String url = "jdbc:%s/%s"
                .formatted(
                        ClusterFile.read(CLUSTER.directory()).nodes().getFirst().postgresUrl(),
                        CLUSTER.client().tenant(tenant).name());
        PortableStatements statements = new PortableStatements(Long.getLong("queries.seed", 1));
        // PostgreSQL may run as another user, who cannot reach the build's directory.
        try (Children children = new Children(Path.of("/tmp"))) {
            Map<String, String> access = Postgres.find(null).start(children, 1);
            try (Connection ours = DriverManager.getConnection(url, tenant.clientId(), tenant.clientSecret());
                    Connection theirs = DriverManager.getConnection(
                            access.get("uri"), access.get("jdbc.user"), access.get("jdbc.password"))) {
                createTables(ours);
                createTables(theirs);
                assertAll(TIME_FORMATS.lines().map(format -> () -> {
                    String sql = """
                            SELECT to_char(t, '%1$s'), to_char(t::TIMESTAMP, '%1$s'), to_char(t::DATE, '%1$s')
                            FROM (VALUES (TIMESTAMPTZ '2027-01-03 23:04:05.067891Z'), ('1999-05-31 16:00:00Z'), ('0987-09-09 12:00:00Z'), (NULL)) AS v(t)""".formatted(format);
                    assertThat(outcome(ours, "Etc/GMT-8", sql))
                            .as(format)
                            .containsExactlyInAnyOrderElementsOf(outcome(theirs, "Etc/GMT-8", sql));
                }));
                assertAll(LongStream.range(0, Long.getLong("queries.count", 300))
                        .mapToObj(step -> () -> {
                            String zone = statements.next("zone");
                            String sql = statements.next(step % 4 == 0 ? "write" : "read");
                            List<String> expected =
                                    assertDoesNotThrow(() -> outcome(theirs, zone, sql), "PostgreSQL: " + sql);
                            assertThat(assertDoesNotThrow(() -> outcome(ours, zone, sql), zone + ": " + sql))
                                    .as("%s: %s", zone, sql)
                                    .containsExactlyInAnyOrderElementsOf(expected);
                        }));
            }
        }
    }

    private static void createTables(Connection database) throws SQLException {
        run(database, "CREATE SCHEMA compared");
        run(database, "SET search_path = compared");
        for (String table : PortableStatements.TABLES) {
            run(database, table);
        }
        database.setAutoCommit(false);
    }

    /** A query's rows, or a write's count and the rows that it leaves. */
    private static List<String> outcome(Connection database, String zone, String sql) throws SQLException {
        try {
            run(database, "SET TIME ZONE '%s'".formatted(zone));
            List<String> rows = run(database, sql);
            if (!sql.startsWith("SELECT")) {
                rows.addAll(
                        run(database, "SELECT id, a, b, s, amount, extract(epoch FROM happened)::BIGINT, d FROM t"));
            }
            return rows;
        } finally {
            database.rollback();
        }
    }

    private static List<String> run(Connection database, String sql) throws SQLException {
        try (PreparedStatement statement =
                database.prepareStatement(PARAMETER.matcher(sql).replaceAll("?"))) {
            Matcher value = PARAMETER.matcher(sql);
            for (int number = 1; value.find(); number++) {
                statement.setObject(number, value.group(1).equals("null") ? null : value.group(1), Types.OTHER);
            }
            List<String> rows = new ArrayList<>();
            if (!statement.execute()) {
                rows.add("changed " + statement.getUpdateCount());
                return rows;
            }
            for (ResultSet result = statement.getResultSet(); result.next(); ) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(String.valueOf(result.getObject(column)));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }
}
