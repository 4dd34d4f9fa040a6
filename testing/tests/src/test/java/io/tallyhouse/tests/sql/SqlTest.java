package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tallyhouse.bench.query.PlainDuck;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.query.engine.StatementOutcome;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a tenant of its own, and a plain DuckDB to compare with. */
abstract class SqlTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("maintenance.poll-ms", 100).with("compaction.quiet-seconds", 1);

    @TempDir
    static Path scratch;

    static TestEngine engine;

    /** Its cache holds nothing, so it streams every table, a file at a time. */
    static TestEngine streaming;

    Tenant tenant;
    PlainDuck plain;

    @BeforeAll
    static void startEngines() {
        engine = new TestEngine(scratch, Map.of("sql.idle-processes", 2));
        streaming = new TestEngine(scratch, Map.of("sql.idle-processes", 1, "sql.cache-bytes", 1));
    }

    @AfterAll
    static void stopEngines() {
        engine.close();
        streaming.close();
    }

    @BeforeEach
    void createTenant() throws SQLException {
        tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        plain = new PlainDuck(4);
        engine.level = Level.NEWEST;
    }

    @AfterEach
    void closePlain() throws SQLException {
        plain.close();
    }

    static TableIdentifier name(String table) {
        return TableIdentifier.of(Clicks.NAMESPACE, table);
    }

    static void assertFails(Failure failure, String message, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure())
                                .as(refusal.getMessage())
                                .isEqualTo(failure));
    }

    static void die() {
        throw Failure.UNAVAILABLE.because("the worker died");
    }

    static OutputStream dyingSink() {
        return new OutputStream() {
            @Override
            public void write(int octet) {
                die();
            }
        };
    }

    Table table(String table) {
        return tenant.table(name(table));
    }

    StatementOutcome run(String sql) {
        return engine.run(tenant, sql);
    }

    /** Runs the statements in one transaction, and returns its COMMIT. */
    TestEngine.Query uncommitted(List<String> statements) {
        String token = "new";
        for (String sql : statements) {
            TestEngine.Query query = engine.query(tenant, sql);
            query.transaction = token;
            token = query.attempt().transaction();
        }
        TestEngine.Query commit = engine.query(tenant, "COMMIT");
        commit.transaction = token;
        return commit;
    }

    void both(String sql) {
        plain.run(sql);
        run(sql);
    }

    List<String> rows(String sql) {
        return engine.rows(tenant, sql);
    }

    void assertRefused(Failure failure, String message, String sql) {
        assertFails(failure, message, () -> run(sql));
    }

    /** Whether the table is held whole or streamed. */
    void assertRows(String sql, String... expected) {
        assertThat(rows(sql)).as(sql).containsExactlyInAnyOrder(expected);
        assertThat(streaming.rows(tenant, sql)).as("streamed: " + sql).containsExactlyInAnyOrder(expected);
    }

    /** Each line has a query's only row, an @ and the query. A row that begins with ! is a part of its refusal. */
    void assertCases(String lines) {
        assertAll(lines.lines().map(line -> line.split(" +@ ", 2)).map(each -> () -> {
            if (each[0].startsWith("!")) {
                assertThatThrownBy(() -> run(each[1]), "%s", each[1]).hasMessageContaining(each[0].substring(1));
            } else {
                assertThat(assertDoesNotThrow(() -> rows(each[1]), each[1]))
                        .as("%s", each[1])
                        .containsExactly(each[0]);
            }
        }));
    }

    void assertSameAsPlain(String sql) {
        List<String> expected = plain.rows(sql).stream().sorted().toList();
        assertThat(rows(sql).stream().sorted().toList()).as(sql).isEqualTo(expected);
        assertThat(streaming.rows(tenant, sql).stream().sorted().toList())
                .as("streamed: " + sql)
                .isEqualTo(expected);
    }
}
