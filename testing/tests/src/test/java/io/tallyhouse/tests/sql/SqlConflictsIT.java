package io.tallyhouse.tests.sql;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.model.Failure.CONFLICT;
import static io.tallyhouse.model.Failure.INVALID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.query.engine.PartlyDone;
import io.tallyhouse.query.engine.write.Draft;
import io.tallyhouse.tests.iceberg.StockClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that reads its target starts over when another changes what it read, and only then. */
class SqlConflictsIT extends SqlTest {
    private static final String UPSERT = "MERGE INTO t USING (SELECT 5 AS k) s ON t.k = s.k"
            + " WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 1)";
    private static final String INSERT_IF_ABSENT = "INSERT INTO t SELECT 5, 1 WHERE NOT EXISTS (FROM t WHERE k = 5)";
    private static final String CREATE = "CREATE TABLE t (k INTEGER, n INTEGER) WITH ('compaction.enabled' = 'false')";

    /** Each pair touches no file in common, and must give what the second and then the first give in plain DuckDB. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                UPSERT + "|" + UPSERT,
                UPSERT + "|" + INSERT_IF_ABSENT,
                INSERT_IF_ABSENT + "|" + INSERT_IF_ABSENT,
                INSERT_IF_ABSENT + "|UPDATE t SET k = 5 WHERE k = 1",
                "INSERT INTO t SELECT max(k) + 1, 0 FROM v|INSERT INTO t SELECT max(k) + 1, 0 FROM v",
                "INSERT INTO t SELECT k + 10, n FROM t WHERE k = 1|DELETE FROM t WHERE k = 1",
                "UPDATE t SET n = 9 WHERE k IN (2, 5)|UPDATE t SET k = 5 WHERE k = 1",
                "DELETE FROM t WHERE k >= 2|" + UPSERT,
                "DELETE FROM t WHERE k = 1 AND EXISTS (FROM t WHERE k = 2)|DELETE FROM t WHERE k = 2",
                "TRUNCATE t|" + UPSERT,
                "CREATE OR REPLACE TABLE t AS SELECT 5 AS k, 7 AS n|" + UPSERT
            })
    void overlappingStatementsActOneAfterTheOther(String overtaken, String overtaking) {
        for (String sql : List.of(
                "CREATE TABLE t (k INTEGER, n INTEGER)",
                "CREATE VIEW v AS FROM t",
                "INSERT INTO t VALUES (1, 0)",
                "INSERT INTO t VALUES (2, 0)")) {
            run(sql);
            plain.run(sql);
        }
        plain.run(overtaking);
        plain.run(overtaken);

        assertThat(startsOver(overtaken, () -> run(overtaking))).isTrue();
        assertSameAsPlain("FROM t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " PARTITIONED BY (k)"})
    void anEditOfOtherRowsDoesNotStopIt(String partitioning) {
        run("CREATE TABLE t (k INTEGER, n INTEGER)" + partitioning + " WITH ('compaction.enabled' = 'false')");
        List.of(1, 2, 3).forEach(k -> run("INSERT INTO t VALUES (%d, 0)".formatted(k)));

        assertThat(startsOver("UPDATE t SET n = 1 WHERE k = 1", () -> {
                    run("UPDATE t SET n = 2 WHERE k = 2");
                    run("DELETE FROM t WHERE k = 3");
                    run(INSERT_IF_ABSENT);
                }))
                .isFalse();
        assertRows("FROM t", "1|1", "2|2", "5|1");
    }

    @Test
    void mergesThatNameTheirPartitionsStopEachOtherOnlyWithinOne() {
        run("CREATE TABLE t (day DATE, k INTEGER, n INTEGER) PARTITIONED BY (day)");
        String merge = "MERGE INTO t USING (SELECT %2$d AS k) s ON t.k = s.k AND t.day = '%1$s'"
                + " WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES ('%1$s', s.k, 1)";

        assertThat(startsOver(merge.formatted("2027-01-05", 1), () -> run(merge.formatted("2027-01-06", 1))))
                .isFalse();
        assertThat(startsOver(merge.formatted("2027-01-05", 2), () -> run(merge.formatted("2027-01-05", 2))))
                .isTrue();
        assertRows("SELECT day(day), k, n FROM t", "5|1|1", "6|1|1", "5|2|2");
    }

    @Test
    void anOverlapIsFoundBehindLaterEditsOfOtherRows() {
        run(CREATE);
        run("INSERT INTO t VALUES (1, 0)");

        assertThat(startsOver(INSERT_IF_ABSENT, () -> {
                    run(UPSERT);
                    run("INSERT INTO t VALUES (2, 0)");
                    run("DELETE FROM t WHERE k = 1");
                }))
                .isTrue();
        assertRows("FROM t", "2|0", "5|1");
    }

    @Test
    void aBlindInsertNeitherStopsNorIsStopped() {
        run(CREATE);
        run("CREATE TABLE other AS SELECT 5 AS k, 8 AS n");

        assertThat(startsOver(UPSERT, () -> run("INSERT INTO t FROM other"))).isFalse();
        assertThat(startsOver("INSERT INTO t VALUES (5, 0)", () -> run("UPDATE t SET n = -n")))
                .isFalse();
        assertRows("FROM t", "5|-1", "5|-8", "5|0");
    }

    @Test
    void ingestCompactionAndExpiryDoNotStopItButAnEditAmongThemDoes() {
        Table table = tenant.createTable(
                name("t"),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("history.expire.max-snapshots-to-keep", "1"));
        table.append(Clicks.rows(0));
        String insert = "INSERT INTO t (id) SELECT %d WHERE NOT EXISTS (FROM t WHERE id = %<d)";

        assertThat(startsOver(insert.formatted(-1), () -> compactAndExpire(table)))
                .isFalse();
        assertThat(startsOver(insert.formatted(-2), () -> {
                    run(insert.formatted(-2));
                    compactAndExpire(table);
                }))
                .isTrue();
        assertRows("SELECT id FROM t WHERE id < 0", "-1", "-2");
    }

    @Test
    void anEditOfOtherRowsDoesNotStopItOnceTheSnapshotBeforeThatHasExpired() {
        run(
                "CREATE TABLE t (k INTEGER, n INTEGER) PARTITIONED BY (k) WITH ('history.expire.max-snapshots-to-keep' = '1')");
        run("INSERT INTO t VALUES (1, 0), (2, 0)");

        boolean startedOver = startsOver("UPDATE t SET n = 1 WHERE k = 1", () -> {
            List.of("INSERT INTO t VALUES (3, 0)", "DELETE FROM t WHERE k = 3", "INSERT INTO t VALUES (4, 0)")
                    .forEach(this::run);
            await().atMost(PATIENCE).until(() -> table("t").snapshots().count() == 1);
        });

        assertRows("FROM t", "1|1", "2|0", "4|0");
        assertThat(startedOver).as("it started over").isFalse();
    }

    @Test
    void norDoesItOnceRowsHaveAlsoBeenAppendedToWhatItRead() {
        run(
                "CREATE TABLE t (k INTEGER, n INTEGER) PARTITIONED BY (k) WITH ('history.expire.max-snapshots-to-keep' = '1')");
        run("INSERT INTO t VALUES (1, 0), (2, 0)");

        boolean startedOver = startsOver("UPDATE t SET n = 1 WHERE k = 1 AND n = 0", () -> {
            List.of("INSERT INTO t VALUES (3, 0)", "DELETE FROM t WHERE k = 3", "INSERT INTO t VALUES (1, -5), (1, 5)")
                    .forEach(this::run);
            await().atMost(PATIENCE).until(() -> table("t").snapshots().count() == 1);
        });

        assertRows("FROM t", "1|1", "2|0", "1|-5", "1|5");
        KnownBug.stillFails(
                "it started over",
                () -> assertThat(startedOver).as("it started over").isFalse());
    }

    @Test
    void aBlindInsertDoesNotStopAReplacementThatReadsItsTableAndChangesItsColumns() {
        run("CREATE TABLE t AS SELECT 1 AS k");

        boolean startedOver = startsOver(
                "CREATE OR REPLACE TABLE t AS SELECT k, 0 AS n FROM t", () -> run("INSERT INTO t VALUES (2)"));

        assertRows("SELECT k FROM t", "1", "2");
        KnownBug.stillFails(
                "it started over",
                () -> assertThat(startedOver).as("it started over").isFalse());
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE t AS SELECT 1 AS k", "CREATE TABLE t (k INTEGER)"})
    void newRowsDoNotStopAReplacementThatChangesTheColumnsAndDoesNotReadItsTable(String create) {
        run(create);
        TestEngine.Query replace = engine.query(tenant, "CREATE OR REPLACE TABLE t AS SELECT 5 AS k, 7 AS n");
        AtomicInteger commits = new AtomicInteger();
        replace.beforeCommit = () -> {
            run("INSERT INTO t VALUES (2)");
            commits.incrementAndGet();
            replace.beforeCommit = commits::incrementAndGet;
        };

        replace.finish();

        assertThat(commits).hasValue(1);
        assertRows("FROM t", "5|7");
    }

    @Test
    void everyUpsertOfACrowdLandsOnOneRow() {
        run(CREATE);
        Executor threads = Thread::startVirtualThread;
        IntStream.range(0, 8)
                .mapToObj(_ -> CompletableFuture.runAsync(() -> run(UPSERT), threads))
                .toList()
                .forEach(CompletableFuture::join);

        assertRows("FROM t", "5|8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t VALUES (5, 6)",
                "DELETE FROM t WHERE n = 2",
                "UPDATE t SET n = n + 1",
                "ALTER TABLE t ADD m INTEGER",
                "ALTER TABLE t ALTER k TYPE BIGINT",
                "ALTER TABLE t ALTER n TYPE BIGINT",
                "ALTER TABLE t DROP k",
                "ALTER TABLE t ALTER k TYPE TEXT",
                "TRUNCATE t"
            })
    void aColumnBecomesTextWithWhatAnotherDidMeanwhile(String overtaking) {
        String toText = "ALTER TABLE t ALTER COLUMN n TYPE VARCHAR";
        both("CREATE TABLE t (k INTEGER, n INTEGER)");
        both("INSERT INTO t VALUES (1, 2), (3, NULL), (4, -17)");
        plain.run(overtaking);
        plain.run(toText);
        AtomicBoolean isOvertaken = new AtomicBoolean();

        startsOver(toText, () -> {
            if (!isOvertaken.getAndSet(true)) {
                run(overtaking);
            }
        });

        both("INSERT INTO t (n) VALUES ('anon')");
        assertSameAsPlain("SELECT *, typeof(n) FROM t");
        assertSameAsPlain("FROM t WHERE n < '3'");
    }

    @ParameterizedTest
    @CsvSource({
        "true, SET PARTITIONED BY (k)",
        "true, SET SORTED BY (k)",
        "false, RENAME k TO j",
        "true, SET ('team' = 'app')"
    })
    void aColumnThatBecomesTextUndoesNoOtherChange(boolean hasRows, String change) {
        run(
                "CREATE TABLE t (k INTEGER, n INTEGER) WITH ('team' = 'web', 'write.parquet.compression-codec' = 'snappy')");
        if (hasRows) {
            run("INSERT INTO t VALUES (1, 2)");
        }
        Supplier<List<?>> definition = () -> {
            TableMetadata now = Draft.load(tenant, table("t").name()).current();
            return List.of(
                    now.defaultSpecId(),
                    now.defaultSortOrderId(),
                    now.schema().findColumnName(1),
                    now.property("team", ""),
                    now.property("write.parquet.compression-codec", ""));
        };
        List<List<?>> changed = new ArrayList<>();

        startsOver("ALTER TABLE t ALTER n TYPE VARCHAR", () -> {
            run("ALTER TABLE t " + change);
            changed.add(definition.get());
        });

        assertThat(changed).containsExactly(definition.get());
    }

    @Test
    void aCascadeThatFailsDropsNothing() {
        List.of("CREATE SCHEMA s", "CREATE TABLE s.a (n INTEGER)", "CREATE TABLE s.b (n INTEGER)")
                .forEach(this::run);
        TestEngine.Query drop = engine.query(tenant, "DROP SCHEMA s CASCADE");
        drop.beforeCommit = () -> run("ALTER TABLE s.b SET ('drop.enabled' = 'false')");

        assertFails(Failure.FORBIDDEN, "drop.enabled", drop::finish);

        assertRows("FROM s.a");
        run("ALTER TABLE s.a SET ('drop.enabled' = 'false')");
        run("CREATE TABLE s.c (n INTEGER)");
    }

    @Test
    void aCascadeThatHasDroppedATableCannotBeCancelledNorForgetIt() {
        engine.level = Level.SIX;
        List.of("CREATE SCHEMA s", "CREATE TABLE s.a (n INTEGER)").forEach(this::run);
        TestEngine.Query drop = engine.query(tenant, "DROP SCHEMA s CASCADE");
        drop.beforeCommit = () -> {
            run("CREATE TABLE s.late (n INTEGER) WITH ('drop.enabled' = 'false')");
            drop.afterSave = () -> {
                throw new IllegalStateException("it could be cancelled now");
            };
        };

        assertThatThrownBy(drop::attempt).isInstanceOf(PartlyDone.class);
        assertThatThrownBy(drop::finish).as("on the next worker").isInstanceOf(PartlyDone.class);
    }

    @Test
    void aWorkerThatWakesAfterItsCascadeDropsNoLaterSchema() {
        List<String> creations = List.of("CREATE SCHEMA s", "CREATE SCHEMA s.deep");
        creations.forEach(this::run);
        TestEngine.Query drop = engine.query(tenant, "DROP SCHEMA s CASCADE");
        drop.finish();
        creations.forEach(this::run);

        drop.finish();

        run("CREATE TABLE s.deep.t AS SELECT 1 AS n");
        assertRows("FROM s.deep.t", "1");
    }

    @Test
    void onlyTheTypeChangesWhenAColumnBecomesText() {
        run(
                "CREATE TABLE t (k INTEGER, n INTEGER NOT NULL, s TIMESTAMP_S, d DATE) PARTITIONED BY (k) WITH ('team' = 'web')");
        run("ALTER TABLE t ALTER d TYPE TEXT");
        run("INSERT INTO t VALUES (1, 2, '2027-01-05', 'soon')");
        long before = table("t").head().snapshotId();

        assertRefused(INVALID, "partitioned by it", "ALTER TABLE t ALTER k TYPE TEXT");
        run("ALTER TABLE t ALTER n SET DATA TYPE TEXT");
        streaming.run(tenant, "ALTER TABLE t ALTER s TYPE TEXT");
        run("INSERT INTO t VALUES (2, 'a', 'b', 'c')");

        assertRefused(INVALID, "requires a value", "INSERT INTO t (k) VALUES (3)");
        assertRows("FROM t", "1|2|2027-01-05 00:00:00|soon", "2|a|b|c");
        assertThat(table("t").spec().isPartitioned()).isTrue();
        assertThat(table("t").properties()).containsEntry("team", "web");
        table("t").restore(before);
        assertRows("SELECT n + 1, typeof(n) FROM t", "3|INTEGER");
    }

    @Test
    void aColumnBecomesTextWhileEventsStream() {
        run("CREATE TABLE t AS SELECT range AS id FROM range(200000)");
        AtomicLong next = new AtomicLong(200_000);
        AtomicBoolean isText = new AtomicBoolean();
        var events = table("t").events();
        CompletableFuture<Void> stream = CompletableFuture.runAsync(
                () -> {
                    while (!isText.get()) {
                        events.post(
                                "{\"id\": %d, \"seen_%d\": true}".formatted(next.get(), next.getAndIncrement() / 4));
                    }
                },
                Thread::startVirtualThread);
        await().atMost(PATIENCE).until(() -> next.get() > 200_002);

        try {
            run("ALTER TABLE t ALTER id TYPE VARCHAR");
        } finally {
            isText.set(true);
        }
        stream.join();
        events.post("{\"id\": \"anon-1\"}");

        assertRows("SELECT count(*), count(DISTINCT id), max(id) FROM t", "%1$d|%1$d|anon-1".formatted(next.get() + 1));
    }

    @ParameterizedTest
    @CsvSource({
        "DOUBLE, 17 0 -100 9.99 9007199254740992 246801357913579140 100000000000000000000 1e+21",
        "FLOAT, 17 0.1 16777216",
        "'DECIMAL(38, 18)', 17 0 100 9.99 18446744073709551615",
        "'DECIMAL(9, 2)', 17.00 9.90"
    })
    void numbersBecomeTheTextThatLaterPostsStore(String type, String numbers) {
        run("CREATE TABLE t (k INTEGER, \"u%d\" " + type + ")");
        String events = "{\"k\": 1}{\"u%d\": " + numbers.replace(" ", "}{\"u%d\": ") + "}";
        table("t").events().post(events);

        run("ALTER TABLE t ALTER \"u%d\" TYPE VARCHAR");
        table("t").events().post(events);

        assertRows("SELECT \"u%d\" FROM t GROUP BY 1 HAVING count(*) <> 2");
    }

    @Test
    void aColumnBecomesTextWithoutCuttingTheHistory() {
        run(CREATE);
        run("INSERT INTO t VALUES (1, 2)");

        run("ALTER TABLE t ALTER n TYPE VARCHAR");

        assertThat(table("t").load().currentSnapshot().parentId()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"k, n::DECIMAL(12, 4) AS n", "to_timestamp(k) AS k, n", "k, n AS m"})
    void enginesFindAGapBeforeAReplacementWhoseEarlierFilesTheyWouldMisread(String columns) {
        run("CREATE TABLE t AS SELECT 1::BIGINT AS k, 12.5::DECIMAL(10, 2) AS n");

        run("CREATE OR REPLACE TABLE t AS SELECT " + columns + " FROM t");

        var shown = loadedByAnEngine();
        assertThat(shown.currentSnapshot().parentId()).isNotNull();
        var parent = shown.snapshot(shown.currentSnapshot().parentId());
        assertThat(parent.summary()).containsKey("tallyhouse.stands-in-for");
        assertThat(shown.snapshot(parent.parentId())).isNull();
    }

    /** Spark begins a stream at the oldest ancestor if it finds none from before the stream's time. */
    @Test
    void aStreamThatBeginsBeforeSuchAReplacementFails() {
        run("CREATE TABLE t AS SELECT 12.5::DECIMAL(10, 2) AS n");
        run("ALTER TABLE t ALTER n TYPE VARCHAR");

        var shown = loadedByAnEngine();
        assertThat(SnapshotUtil.oldestAncestorOf(shown.currentSnapshot().snapshotId(), shown::snapshot))
                .satisfies(first -> assertThat(first.operation()).isEqualTo("append"))
                .satisfies(first -> assertThat(first.manifestListLocation()).contains("unreadable"));
    }

    @Test
    void aNativeWriterCanAskTheSame() {
        Table table = Clicks.create(tenant, "t");
        table.append(Clicks.rows(0));
        assertThat(table.commit(Commit.append(table.write(Clicks.rows(1))).uneditedSince(0)))
                .isEqualTo(2);
        Commit late = Commit.append(table.write(Clicks.rows(2)));

        assertFails(CONFLICT, "snapshot 2 edited the table", () -> table.commit(late.uneditedSince(1)));
        assertFails(INVALID, "no snapshot 3", () -> table.commit(late.uneditedSince(3)));
        assertThat(table.commit(late.uneditedSince(2))).isEqualTo(3);
    }

    /** The others act at the last moment, after the statement has looked for conflicts itself. */
    private boolean startsOver(String sql, Runnable others) {
        TestEngine.Query query = engine.query(tenant, sql);
        AtomicBoolean tookNewSnapshots = new AtomicBoolean();
        query.beforeCommit = () -> {
            others.run();
            query.afterSave = () -> tookNewSnapshots.set(true);
        };
        query.finish();
        return tookNewSnapshots.get();
    }

    private void compactAndExpire(Table table) {
        table.commit(Commit.append(LongStream.range(1, 71)
                .parallel()
                .mapToObj(id -> table.write(Clicks.rows(id)).getFirst())
                .toList()));
        table.events()
                .post("{\"id\": 0, \"seen_%d\": true}"
                        .formatted(table("t").head().snapshotId()));
        await().atMost(PATIENCE).until(() -> table("t").head().totalDataFiles() < 20);
    }

    /** The native client's load lists only the snapshots that references point at. */
    private org.apache.iceberg.Table loadedByAnEngine() {
        try (var catalog = StockClient.connect(
                CLUSTER.nodes().getFirst().url(), tenant.access().create("engine", TenantRole.READ), Map.of())) {
            return catalog.loadTable(table("t").name());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
