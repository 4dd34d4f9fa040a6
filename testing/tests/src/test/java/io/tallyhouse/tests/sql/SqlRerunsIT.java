package io.tallyhouse.tests.sql;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.model.Failure.CONFLICT;
import static io.tallyhouse.model.Failure.EXPIRED;
import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.NO_SUCH_VIEW;
import static io.tallyhouse.model.Failure.UNAVAILABLE;
import static io.tallyhouse.model.Failure.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.Checkpoint;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that are run again, or that others overtake. */
class SqlRerunsIT extends SqlTest {
    private static final Map<String, String> KEEP_HEAD_ONLY = Map.of("history.expire.max-snapshots-to-keep", "1");

    @Test
    void aRerunReadsTheSameRowsAfterCompactionExpirySchemaChangesAndADrop() {
        Table table = tenant.createTable(name("t"), Clicks.SCHEMA, PartitionSpec.unpartitioned(), KEEP_HEAD_ONLY);
        LongStream.range(0, 3).forEach(id -> table.append(Clicks.rows(id)));
        run("CREATE VIEW v AS SELECT id FROM t");
        TestEngine.Query query = streaming.query(tenant, "SELECT count(*), sum(id) FROM v WHERE id < 100");
        query.afterSave = () -> streaming.children().forEach(ProcessHandle::destroyForcibly);
        assertFails(UNAVAILABLE, "killed", query::attempt);

        List<String> pinned = table.files().paths();
        appendCrowd(table);
        await().atMost(PATIENCE).until(() -> table.files().paths().stream().noneMatch(pinned::contains));
        await().atMost(PATIENCE).until(() -> table.snapshots().count() == 1);
        table.updateSchema(schema -> schema.renameColumn("id", "former"));
        table.updateSchema(schema -> schema.addColumn("id", Types.StringType.get()));
        List.of("DROP VIEW v", "DROP TABLE t", "CREATE TABLE t AS SELECT 5 AS id", "CREATE VIEW v AS SELECT 6 AS id")
                .forEach(this::run);

        await().atMost(PATIENCE)
                .ignoreExceptionsInstanceOf(RequestException.class)
                .until(() -> query.attempt().isQuery());
        assertThat(query.rows()).containsExactly("3|3");
    }

    @Test
    void aWriteHappensOnceHoweverOftenItIsAttempted() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        for (String sql : List.of(
                "INSERT INTO t VALUES (10)",
                "UPDATE t SET n = n + 1",
                "CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t",
                "CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n, 0 AS m FROM t",
                "ALTER TABLE t RENAME m TO k",
                "CREATE TABLE u AS FROM t",
                "CREATE VIEW v AS FROM u",
                "CREATE OR REPLACE VIEW v AS SELECT n FROM u",
                "DROP TABLE t",
                "ALTER TABLE u RENAME TO t",
                "CREATE TABLE u (n INT)")) {
            TestEngine.Query query = engine.query(tenant, sql);
            query.afterSaveBeforeCommit = SqlRerunsIT::die;
            assertFails(UNAVAILABLE, "died", query::attempt);
            long rows = query.attempt().rows();

            assertThat(query.attempt().rows()).as(sql).isEqualTo(rows);
            assertThat(query.finish().rows()).as(sql).isEqualTo(rows);
        }
        assertRows("SELECT n, k FROM t", "4|0", "13|0");
    }

    @Test
    void aWriteHappensOnceThoughTheLedgerHasLostItsQuery() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        for (String sql : List.of(
                "INSERT INTO t VALUES (10)",
                "UPDATE t SET n = n + 1",
                "CREATE OR REPLACE TABLE t AS SELECT n + 1 AS n FROM t")) {
            TestEngine.Query lost = engine.query(tenant, sql);
            lost.finish();
            TestEngine.Query resent = engine.query(tenant, sql);
            resent.lastingKey = lost.lastingKey;
            assertFails(EXPIRED, "check its effect", resent::finish);
        }
        assertRows("SELECT n FROM t", "3", "12");
    }

    @Test
    void aCommitTooLargeForTheCheckpointStillHappensOnce() {
        run("CREATE TABLE t (part INTEGER, text VARCHAR) PARTITIONED BY (part) WITH ('compaction.enabled' = 'false')");
        TestEngine.Query query = engine.query(tenant, "INSERT INTO t SELECT range, md5(range::TEXT) FROM range(200)");
        query.attempt();

        assertThat(query.checkpoint.size()).isLessThan(1000);
        assertThat(query.finish().rows()).isEqualTo(200);
        assertThat(table("t").head().snapshotId()).isEqualTo(1);
        assertRows("SELECT count(*) FROM t", "200");
    }

    @Test
    void aLongWriteLandsOverAppendsAndNewColumnsWhileCompactionYields() {
        Table table = Clicks.create(tenant, "t");
        LongStream.range(0, 3).forEach(id -> table.append(Clicks.rows(id)));
        List<DataFile> read = table.files().dataFiles();
        TestEngine.Query query = engine.query(tenant, "UPDATE t SET id = id - 100");
        query.afterSave = () -> {
            appendCrowd(table);
            await().atMost(PATIENCE).until(() -> table.head().totalDataFiles() < 20);
            Commit replace = Commit.replace(
                            table.write(Clicks.rows(0)), List.of(read.getFirst().location()))
                    .readAt(3);
            assertFails(CONFLICT, "a running write has reserved it", () -> table.commit(replace));
        };
        query.beforeCommit = () -> table.updateSchema(schema -> schema.addColumn("added", Types.LongType.get()));

        assertThat(query.finish().rows()).isEqualTo(3);
        assertRows("SELECT count(*), count(*) FILTER (id < 0), count(added) FROM t", "73|3|0");
    }

    @Test
    void aWriteThatLosesAConflictStartsOver() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query update = engine.query(tenant, "UPDATE t SET n = n * 10");
        update.beforeCommit = () -> run("UPDATE t SET n = n + 1");
        update.finish();
        assertRows("FROM t", "20");

        TestEngine.Query reshape = engine.query(tenant, "CREATE OR REPLACE TABLE t AS SELECT n, -n AS m FROM t");
        reshape.beforeCommit = () -> run("INSERT INTO t VALUES (7)");
        reshape.finish();
        assertRows("FROM t", "20|-20", "7|-7");

        TestEngine.Query insert = engine.query(tenant, "INSERT INTO t VALUES (1, 2)");
        insert.beforeCommit = () -> run("CREATE OR REPLACE TABLE t (n VARCHAR, m VARCHAR)");
        insert.finish();
        assertRows("SELECT n || m FROM t", "12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE n > 0",
                "INSERT INTO t VALUES (5, 6)",
                "CREATE OR REPLACE TABLE t AS SELECT 'x' AS other",
                "ALTER TABLE t DROP COLUMN m"
            })
    void aWriteNeverMovesOnToTheNextTableOfItsName(String sql) {
        run("CREATE TABLE t AS SELECT 1 AS n, 2 AS m");
        run("CREATE TABLE fresh AS SELECT 3 AS n, 4 AS m");
        TestEngine.Query query = engine.query(tenant, sql);
        // It loses a conflict, its worker dies as it starts over, and only then are the tables swapped.
        query.beforeCommit = () -> {
            run("CREATE OR REPLACE TABLE t AS SELECT '1' AS n, 2 AS m");
            query.afterSave = SqlRerunsIT::die;
            query.beforeCommit = SqlRerunsIT::die;
        };
        assertFails(UNAVAILABLE, "died", query::attempt);
        tenant.renameTable(name("t"), name("retired"));
        tenant.renameTable(name("fresh"), name("t"));
        query.afterSave = () -> {};
        query.beforeCommit = () -> {};

        assertFails(NO_SUCH_TABLE, "dropped or renamed", query::finish);
        assertRows("FROM t", "3|4");
        assertRows("FROM retired", "1|2");
    }

    @Test
    void aViewsReplacementNeverMovesOnToTheNextViewOfItsName() {
        List.of("CREATE VIEW v AS SELECT 1", "CREATE VIEW fresh AS SELECT 2").forEach(this::run);
        TestEngine.Query query = engine.query(tenant, "CREATE OR REPLACE VIEW v AS SELECT 3");
        query.beforeCommit =
                () -> List.of("DROP VIEW v", "ALTER VIEW fresh RENAME TO v").forEach(this::run);

        assertFails(NO_SUCH_VIEW, "", query::finish);
        assertRows("FROM v", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE t",
                "DROP TABLE IF EXISTS t",
                "DROP VIEW t",
                "DROP VIEW IF EXISTS t",
                "ALTER TABLE t RENAME TO u",
                "ALTER TABLE IF EXISTS t RENAME TO u",
                "ALTER VIEW t RENAME TO u",
                "ALTER TABLE IF EXISTS t DROP COLUMN m"
            })
    void aDefinitionsRerunLeavesTheNextHolderOfItsNameAlone(String sql) {
        String kind = sql.contains("VIEW") ? "VIEW" : "TABLE";
        run("CREATE %s t AS SELECT 1 AS n, 2 AS m".formatted(kind));
        TestEngine.Query query = engine.query(tenant, sql);
        query.afterSaveBeforeCommit = SqlRerunsIT::die;
        assertFails(UNAVAILABLE, "died", query::attempt);
        run("ALTER %s t RENAME TO retired".formatted(kind));
        run("CREATE %s t AS SELECT 3 AS n, 4 AS m".formatted(kind));

        if (sql.contains("IF EXISTS")) {
            query.finish();
        } else {
            assertFails(kind.equals("VIEW") ? NO_SUCH_VIEW : NO_SUCH_TABLE, "", query::finish);
        }
        assertRows("FROM t", "3|4");
        assertRows("FROM retired", "1|2");
    }

    @Test
    void aDropThatWasRefusedDoesNotLandOnceItsTableHasTheNameAgain() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query query = engine.query(tenant, "DROP TABLE t");
        query.beforeCommit = () -> List.of("ALTER TABLE t RENAME TO retired", "CREATE TABLE t (n INTEGER)")
                .forEach(this::run);
        assertFails(NO_SUCH_TABLE, "", query::attempt);
        List.of("DROP TABLE t", "ALTER TABLE retired RENAME TO t").forEach(this::run);

        assertFails(NO_SUCH_TABLE, "", query::finish);
        assertRows("FROM t", "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD m INTEGER", "RENAME TO u"})
    void anAlterIfExistsThatADropOvertakesDoesNothing(String change) {
        run("CREATE TABLE t (n INTEGER)");
        TestEngine.Query query = engine.query(tenant, "ALTER TABLE IF EXISTS t " + change);
        query.beforeCommit = () -> run("DROP TABLE t");

        query.finish();
        assertRows("SHOW TABLES");
    }

    @Test
    void aCreationThatAnotherOvertakesStillReplacesOrYields() {
        for (String sql : List.of("TABLE t (n INTEGER)", "VIEW v AS SELECT 1 AS n")) {
            TestEngine.Query query = engine.query(tenant, "CREATE OR REPLACE " + sql);
            query.beforeCommit = () -> run("CREATE " + sql.replace(" (n", " (m").replace("AS n", "AS m"));
            query.finish();
        }
        assertRows("SELECT count(t.n), max(v.n) FROM v LEFT JOIN t ON true", "0|1");

        for (String create : List.of("OR REPLACE TABLE replaced", "TABLE IF NOT EXISTS kept")) {
            Executor threads = Thread::startVirtualThread;
            IntStream.range(0, 4)
                    .mapToObj(n -> "CREATE %s AS SELECT %d AS n".formatted(create, n))
                    .map(sql -> CompletableFuture.runAsync(() -> run(sql), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertRows("SELECT count(*) FROM replaced, kept", "1");
    }

    @Test
    void aCreationThatYieldsCountsNoRows() {
        TestEngine.Query query = engine.query(tenant, "CREATE TABLE IF NOT EXISTS t AS FROM range(5)");
        query.beforeCommit = () -> run("CREATE TABLE t AS SELECT 7");

        assertThat(query.finish().rows()).isZero();
        assertRows("FROM t", "7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementThatReadsItsTableUndoesNoChangeOfColumns(boolean atTheLastMoment) {
        run("CREATE TABLE t AS SELECT 1 AS id, 'x' AS kept");
        TestEngine.Query query = engine.query(tenant, "CREATE OR REPLACE TABLE t PARTITIONED BY (id) AS FROM t");
        if (atTheLastMoment) {
            query.beforeCommit = () -> run("ALTER TABLE t RENAME kept TO renamed");
        } else {
            query.afterSave = () -> run("ALTER TABLE t ADD renamed VARCHAR");
        }

        query.finish();
        assertRows("SELECT id FROM t WHERE renamed IS DISTINCT FROM 'y'", "1");
    }

    @Test
    void aReplacementBringsItsOwnPartitioningWhateverWasSetMeanwhile() {
        run("CREATE TABLE t AS SELECT 1 AS id");
        TestEngine.Query query = engine.query(tenant, "CREATE OR REPLACE TABLE t AS SELECT 2 AS other");
        query.beforeCommit = () -> run("ALTER TABLE t SET PARTITIONED BY (id)");

        query.finish();
        assertThat(table("t").spec().fields()).isEmpty();
        assertRows("SELECT other FROM t", "2");
    }

    @Test
    void aRerunLandsAfterTheTableWasPartitionedByANewColumn() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query query = engine.query(tenant, "UPDATE t SET n = 2");
        query.afterSave = SqlRerunsIT::die;
        assertFails(UNAVAILABLE, "died", query::attempt);
        List.of("ALTER TABLE t ADD part INTEGER", "ALTER TABLE t SET PARTITIONED BY (part)")
                .forEach(this::run);

        query.finish();
        assertRows("FROM t", "2|null");
    }

    @Test
    void aChangeOfDefinitionTooLargeForTheCheckpointStillHappensOnce() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        String columns = IntStream.range(0, 400)
                .mapToObj(n -> "c%d_%s INTEGER".formatted(n, "x".repeat(200)))
                .collect(Collectors.joining(", "));
        for (String sql : List.of("CREATE OR REPLACE TABLE t (%s)".formatted(columns), "ALTER TABLE t ADD n INTEGER")) {
            TestEngine.Query query = engine.query(tenant, sql);
            query.attempt();
            assertThat(query.checkpoint.size()).isLessThan(1000);
            query.finish();
        }

        assertThat(table("t").schema().columns()).hasSize(401);
    }

    @Test
    void aStatementLeavesNoPinHoweverSlowlyItIsAnswered() throws IOException, InterruptedException {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestNode node = CLUSTER.nodes().getFirst();
        CompletableFuture<?> slow;
        node.pause();
        try {
            slow = CompletableFuture.runAsync(() -> run("FROM t"), Thread::startVirtualThread);
            Thread.sleep(Timeouts.DEFAULT.failover().multipliedBy(4));
        } finally {
            node.resume();
        }
        slow.join();

        assertThat(CLUSTER.admin().pins(tenant.name()))
                .noneMatch(pin -> pin.kind().equals("pin"));
    }

    @Test
    void aWritesKeyIsDatedByTheClustersClock() throws IOException {
        InstantSource ahead = InstantSource.offset(InstantSource.system(), Duration.ofMinutes(10));
        try (Tallyhouse house = Tallyhouse.connect(
                List.of(CLUSTER.local().nodes().getFirst().url()),
                Timeouts.DEFAULT,
                Trust.of(Optional.empty()),
                ahead)) {
            long before = ahead.millis();
            TestEngine.Query query = engine.query(house.signIn(tenant.token()), "CREATE TABLE t (n INTEGER)");
            query.finish();

            assertThat(KeyLifetimes.timeMs(
                            Checkpoint.parseFrom(query.checkpoint).getChange().getKey()))
                    .isBetween(before, ahead.millis());
        }
    }

    @Test
    void aReplacementKeepsWhatWasAppendedAfterItsSnapshot() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query replace = engine.query(tenant, "CREATE OR REPLACE TABLE t AS SELECT -n AS n FROM t");
        replace.beforeCommit = () -> run("INSERT INTO t VALUES (7)");
        replace.finish();

        assertRows("FROM t", "-1", "7");
    }

    @Test
    void twoReplacementsOfAnEmptyTableDoNotAddUp() {
        run("CREATE TABLE t (n INTEGER)");
        TestEngine.Query replace = engine.query(tenant, "CREATE OR REPLACE TABLE t AS SELECT 1 AS n");
        replace.beforeCommit = () -> run("CREATE OR REPLACE TABLE t AS SELECT 2 AS n");
        replace.finish();

        assertRows("FROM t", "1");
    }

    @Test
    void aCancelledWriteReportsProgressUntilThenAndLeavesNoTrace() throws InterruptedException {
        run("CREATE TABLE t AS SELECT 1::BIGINT AS n");
        run("CREATE TABLE numbers AS FROM range(20000000)");
        TestEngine.Query refused = engine.query(tenant, "DELETE FROM t");
        refused.beforeCommit = SqlRerunsIT::die;
        assertFails(UNAVAILABLE, "died", refused::finish);

        TestEngine.Query query = engine.query(
                tenant, "INSERT INTO t SELECT count(*) FROM numbers WHERE md5(repeat(range::TEXT, 1000)) = ''");
        CompletableFuture<Object> ended = new CompletableFuture<>();
        Thread runner = Thread.startVirtualThread(() -> ended.completeAsync(query::finish, Runnable::run));
        try {
            await().atMost(PATIENCE).until(() -> query.progress > 0);
        } finally {
            runner.interrupt();
        }
        runner.join();

        assertThatThrownBy(ended::join).hasRootCauseInstanceOf(InterruptedException.class);
        assertRows("FROM t", "1");
    }

    /** Enough files at once for compaction to come. */
    private static void appendCrowd(Table table) {
        table.commit(Commit.append(LongStream.range(3, 73)
                .parallel()
                .mapToObj(id -> table.write(Clicks.rows(id)).getFirst())
                .toList()));
    }

    @Test
    void aResultThatIsRefusedHalfwayLeavesNoProcessWaiting() {
        run("CREATE TABLE t PARTITIONED BY (part) AS SELECT range % 8 AS part, md5(range::TEXT) FROM range(400000)");
        TestEngine.Query query = streaming.query(tenant, "FROM t");
        query.sink = dyingSink();
        assertFails(UNAVAILABLE, "died", query::finish);

        assertRows("SELECT count(*) FROM t", "400000");
    }

    @Test
    void aWriteWhoseResultIsRefusedHasSaidThatItLanded() {
        run("CREATE TABLE t (id BIGINT)");
        TestEngine.Query query = streaming.query(tenant, "INSERT INTO t VALUES (1), (2)");
        query.sink = dyingSink();

        assertFails(UNKNOWN, "cannot give the result", query::finish);

        assertThat(query.landed.rows()).isEqualTo(2);
        assertRows("SELECT count(*) FROM t", "2");
    }
}
