package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.bench.query.ArrowRows;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.ResultPages;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.DiskProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Queries on three nodes, with faults. */
class QueriesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3)
            .with("query.slots", 2)
            .with("query.lease-seconds", 3)
            .with("sql.threads", 1)
            .with("maintenance.poll-ms", 50)
            .with("ingest.batch-ms", 1);

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @AfterEach
    void heal() throws IOException, InterruptedException {
        CLUSTER.restartAndSettle();
        CLUSTER.admin().openQueries().forEach(query -> CLUSTER.admin().cancelQuery(query.tenant(), query.queryId()));
    }

    @Test
    void aTokenThatWasRolledBackCannotBeCommitted() {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        for (int round = 0; round < 5; round++) {
            var insert = sql.queries().inTransaction("new").run("INSERT INTO t VALUES (1)");
            var transaction =
                    sql.queries().inTransaction(insert.status().result().transaction());
            transaction.run("ROLLBACK");

            Query late = transaction.submit("COMMIT");

            assertThatThrownBy(late::await).hasMessageContaining("COMMIT came too late");
        }
        assertThat(sql.rows("FROM t")).isEmpty();
    }

    @Test
    void norCanALaterTokenOfItsTransaction() {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        var early = sql.queries()
                .inTransaction(sql.queries()
                        .inTransaction("new")
                        .run("SELECT 1")
                        .await()
                        .transaction());
        var late = sql.queries()
                .inTransaction(early.run("INSERT INTO t VALUES (1)").await().transaction());
        early.run("ROLLBACK");

        assertThatThrownBy(() -> late.run("COMMIT")).hasMessageContaining("COMMIT came too late");
    }

    @Test
    void aCommitDoesNotFailForAZoneThatItHasNoUseFor() {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        var insert = sql.queries().inTransaction("new").run("INSERT INTO t VALUES (1)");

        sql.queries()
                .inTransaction(insert.await().transaction())
                .inTimeZone("Europe/Nowhere")
                .run("COMMIT");

        assertThat(sql.rows("FROM t")).containsExactly("[1]");
    }

    @Test
    void aSecondCommitGetsTheAnswerOfTheFirst() {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        var update = sql.queries().inTransaction("new").run("UPDATE t SET id = id + 1");
        var transaction = sql.queries().inTransaction(update.await().transaction());

        assertThat(transaction.run("COMMIT").id())
                .isEqualTo(transaction.run("commit;").id());
        assertThat(sql.rows("FROM t")).containsExactly("[2]");
    }

    @Test
    void aStatementThatIsOnlyDescribedPassesItsTransactionOn() {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        var insert = sql.queries().inTransaction("new").run("INSERT INTO t VALUES (1)");
        String token = insert.status().result().transaction();

        Query described = sql.queries().inTransaction(token).describe("FROM t", List.of());

        assertThat(described.await().transaction()).isEqualTo(token);
    }

    @Test
    void ofACommitAndARollbackThatRaceExactlyOneSucceeds() {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        for (int round = 0; round < 5; round++) {
            var insert = sql.queries().inTransaction("new").run("INSERT INTO t VALUES (%d)".formatted(round));
            var transaction =
                    sql.queries().inTransaction(insert.status().result().transaction());
            Function<String, CompletableFuture<Boolean>> succeeds =
                    verb -> CompletableFuture.runAsync(() -> transaction.run(verb), Thread::startVirtualThread)
                            .handle((_, failure) -> failure == null);

            CompletableFuture<Boolean> commit = succeeds.apply("COMMIT");
            if (round == 0) {
                assertThat(commit.join()).isTrue();
            }

            assertThat(succeeds.apply("ROLLBACK").join()).isNotEqualTo(commit.join());
            assertThat(sql.rows("FROM t WHERE id = " + round)).hasSize(commit.join() ? 1 : 0);
        }
    }

    @Test
    void aTransactionCanBeRolledBackAfterItsTableWasDropped() {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        var insert = sql.queries().inTransaction("new").run("INSERT INTO t VALUES (1)");
        sql.queries().run("DROP TABLE t");

        var rollback = sql.queries()
                .inTransaction(insert.status().result().transaction())
                .run("ROLLBACK");

        assertThat(rollback.status().result().transaction()).isNullOrEmpty();
    }

    @Test
    void aLargeResultIsReadThroughAnyNodeAfterItsWorkerHasDied() {
        Query query = sql.queries().run("SELECT range, md5(range::text) FROM range(100000) ORDER BY 1");
        assertThat(query.await().pages()).isGreaterThan(3);
        CLUSTER.admin().check(problem -> fail(problem.toString()));
        TestNode worker = CLUSTER.node(query.status().worker());
        worker.kill();

        for (TestNode node : CLUSTER.otherThan(worker)) {
            assertThat(CLUSTER.signIn(sql.credentials(), node)
                            .queries()
                            .byId(query.id())
                            .rows()
                            .rows()
                            .mapToLong(row -> row.get(0).asLong())
                            .toArray())
                    .isEqualTo(LongStream.range(0, 100_000).toArray());
        }
    }

    @Test
    void rowsAreReadBeforeTheEndAndTheQueryThenFailsWithItsProcess() throws IOException {
        Query query = sql.queries().submit(TenantSql.STALLING);
        ResultPages pages = query.pages();
        List<String> rows = new ArrayList<>(ArrowRows.of(pages.next().orElseThrow()));
        QueryStatus running = query.status();
        assertThat(running.state()).isEqualTo("running");
        JsonNode json = sql.tenant()
                .rest()
                .get(sql.tenant()
                        .prefix()
                        .to("queries", query.id(), "rows")
                        .with("stream-id", running.stream().id()));
        assertThat(json.get("rows")).hasSameSizeAs(rows);
        assertThat(json.has("next-page-token")).isTrue();
        assertThatThrownBy(() -> query.arrowPage(0)).hasMessageContaining("has no result");

        CLUSTER.node(running.worker()).freezeSandboxes().forEach(ProcessHandle::destroyForcibly);

        assertThatThrownBy(() ->
                        Stream.generate(pages::next).forEach(page -> rows.addAll(ArrowRows.of(page.orElseThrow()))))
                .hasMessageContaining("had been read");
        assertThat(query.status().error().code()).isEqualTo(503);
        assertThat(rows)
                .isEqualTo(IntStream.range(0, rows.size())
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(query.status().attempts()).isEqualTo(running.attempts());
    }

    @Test
    void aQueryOutlivesCompactionExpiryTheDropOfItsInputAndItsWorker() throws IOException {
        sql.queries().run("CREATE TABLE t (id BIGINT)");
        Table table = sql.table("t");
        table.updateProperties(change -> change.set("history.expire.max-snapshots-to-keep", "1"));
        IntStream.rangeClosed(1, 20).forEach(id -> table.events().post("{\"id\": %d}".formatted(id)));
        Query query = sql.queries().submit("SELECT count(*), sum(id), max(n) FROM t, " + TenantSql.slow(9));
        TestNode worker = CLUSTER.node(TenantSql.awaitState(query, "running").worker());
        String tenant = sql.credentials().name();
        // The worker extends a pin only once it has saved it for a rerun.
        await().atMost(TestCluster.PATIENCE)
                .until(() -> CLUSTER.admin()
                        .pins(tenant)
                        .anyMatch(pin -> pin.kind().equals("pin")
                                && pin.expiresAtMs()
                                        > System.currentTimeMillis()
                                                + Duration.ofHours(1).toMillis()));
        List<ProcessHandle> sandboxes = worker.freezeSandboxes();

        // A table is compacted at once when it has this many new files.
        IntStream.range(0, 130).forEach(_ -> table.events().post("{\"id\": 1000}"));
        await().atMost(TestCluster.PATIENCE).until(() -> table.head().totalDataFiles() < 100);
        await().atMost(TestCluster.PATIENCE).until(() -> table.snapshots().count() == 1);
        sql.tenant().purgeTable(TableIdentifier.of(Clicks.NAMESPACE, "t"));
        sql.queries().run("CREATE TABLE t AS SELECT 7 AS id");
        assertThat(CLUSTER.admin().pins(tenant)).anyMatch(pin -> pin.table() == null && pin.snapshotId() == 20);
        assertThat(query.status().state()).isEqualTo("running");
        worker.kill();
        sandboxes.forEach(ProcessHandle::destroyForcibly);

        assertThat(TenantSql.rows(query)).containsExactly("[20,210,1]");
        assertThat(query.status().attempts()).isGreaterThan(1);
        await().atMost(TestCluster.PATIENCE)
                .until(() ->
                        CLUSTER.admin().pins(tenant).noneMatch(pin -> pin.kind().equals("pin")));
    }

    @Test
    void aWriteThatIsOpenAtAPowerCutOfAllNodesLandsOnce() throws IOException, InterruptedException {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id, 0 AS merges");
        Query merge = sql.queries()
                .submit("MERGE INTO t USING (SELECT max(n) AS n FROM " + TenantSql.slow(9)
                        + ") s ON id = n WHEN MATCHED THEN UPDATE SET merges = merges + 1");
        TenantSql.awaitState(merge, "running");

        for (TestNode node : CLUSTER.nodes()) {
            node.powerOff();
        }
        CLUSTER.restartAndSettle();

        merge.await();
        assertThat(merge.status().attempts()).isGreaterThan(1);
        assertThat(TenantSql.rows(sql.queries().run("SELECT merges FROM t"))).containsExactly("[1]");
    }

    @Test
    void aWorkerWhoseDiskFailsTakesNoQueries() throws IOException {
        TestNode bad = CLUSTER.node(sql.queries().run("SELECT 1").status().worker());
        Path probe = bad.disk().resolve("sql").resolve(DiskProbe.FILE);
        await().atMost(TestCluster.PATIENCE).until(() -> {
            Files.deleteIfExists(probe);
            return probe.toFile().mkdir();
        });
        try {
            awaitNoQueriesOn(bad);
        } finally {
            Files.delete(probe);
        }
    }

    @Test
    void aWorkerWhoseDiskIsFullTakesNoQueries() throws IOException {
        TestNode full = CLUSTER.nodes().getLast();
        full.stop();
        full.set("replication.reserved-bytes", 1L << 60);
        full.start();
        try {
            full.awaitListening();
            awaitNoQueriesOn(full);
        } finally {
            full.stop();
            full.set("replication.reserved-bytes", 256L << 20);
        }
    }

    /** A worker is the first to hear of a query that is submitted through its own node. */
    private void awaitNoQueriesOn(TestNode node) {
        Queries queries = CLUSTER.signIn(sql.credentials(), node).queries();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> IntStream.range(0, 10)
                        .noneMatch(
                                _ -> queries.run("SELECT 1").status().worker().equals(node.id())));
    }

    @Test
    void aWriteHappensOnceWhenItsPausedWorkerComesBackBesideItsSuccessor() throws IOException {
        sql.queries().run("CREATE TABLE t (n BIGINT)");
        Query query = sql.queries().submit("INSERT INTO t SELECT n FROM " + TenantSql.slow(3));
        TestNode worker = CLUSTER.node(TenantSql.awaitState(query, "running").worker());
        worker.pause();
        await().atMost(TestCluster.PATIENCE).until(query::status, status -> status.attempts() > 1);
        worker.resume();

        assertThat(query.await().rowsChanged()).isEqualTo(1);
        assertThat(sql.rows("SELECT * FROM t")).containsExactly("[1]");
    }

    @Test
    void underKillsEveryWriteThatFinishedLandedOnceAndNoCancelledOneDid() throws Exception {
        sql.queries().run("CREATE TABLE t (id BIGINT)");
        AtomicBoolean writing = new AtomicBoolean(true);
        AtomicLong ids = new AtomicLong();
        Map<Long, Query> writes = new ConcurrentHashMap<>();
        List<CompletableFuture<Void>> writers = IntStream.range(0, 6)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> {
                            for (Random random = new Random(seed); writing.get(); ) {
                                long id = ids.incrementAndGet();
                                writes.put(id, insertAndPerhapsCancel(id, random));
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        for (TestNode node : CLUSTER.nodes()) {
            long target = ids.get() + 30;
            await().atMost(TestCluster.PATIENCE).until(() -> ids.get() > target);
            node.kill();
            CLUSTER.restartAndSettle();
        }
        writing.set(false);
        writers.forEach(CompletableFuture::join);

        Map<String, List<Long>> byState = writes.keySet().stream()
                .sorted()
                .collect(Collectors.groupingBy(
                        id -> writes.get(id).status(Duration.ofSeconds(30)).state()));
        assertThat(byState).containsOnlyKeys("finished", "cancelled");
        assertThat(sql.rows("SELECT id FROM t ORDER BY id"))
                .isEqualTo(
                        byState.get("finished").stream().map("[%d]"::formatted).toList());
    }

    @Test
    void aTenantThatFillsTheWorkersLeavesRoomForAnotherAndAnOperatorCanStopIt() {
        List<Query> flood = IntStream.range(0, 12)
                .mapToObj(_ -> sql.queries().submit(TenantSql.ENDLESS))
                .toList();
        await().atMost(TestCluster.PATIENCE).until(() -> running(flood) >= 3);
        assertThat(TenantSql.newTenant(CLUSTER).rows("SELECT 41")).containsExactly("[41]");
        // More than three run until each has had its short trial.
        await().atMost(TestCluster.PATIENCE)
                .until(() -> flood.stream().allMatch(query -> query.status().attempts() >= 1) && running(flood) == 3);

        assertThat(TenantSql.newTenant(CLUSTER).rows("SELECT 42")).containsExactly("[42]");
        assertThat(running(flood)).isEqualTo(3);

        assertThat(CLUSTER.admin().openQueries()).hasSize(12);
        flood.forEach(query -> CLUSTER.admin().cancelQuery(sql.credentials().name(), query.id()));
        assertThat(sql.rows("SELECT 43")).containsExactly("[43]");
    }

    private Query insertAndPerhapsCancel(long id, Random random) {
        Query query = sql.queries().submit("INSERT INTO t VALUES (" + id + ")");
        if (random.nextInt(3) == 0
                && !query.status(Duration.ofMillis(random.nextInt(150))).hasEnded()) {
            try {
                query.cancel();
            } catch (RequestException tooLate) {
                assertThat(tooLate.failure()).isEqualTo(Failure.CONFLICT);
            }
        }
        query.status(Duration.ofSeconds(1));
        await().atMost(TestCluster.PATIENCE)
                .pollDelay(Duration.ZERO)
                .until(() -> query.status().hasEnded());
        return query;
    }

    private static long running(List<Query> queries) {
        return queries.stream()
                .filter(query -> query.status().state().equals("running"))
                .count();
    }
}
