package io.tallyhouse.tests.sql;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.model.Failure.EXPIRED;
import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.Checkpoint;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that are run again only after a long outage, or a long wait in the queue. */
class LateRerunsIT extends SqlTest {
    @Test
    void aChangeThatWasSavedHoursAgoLandsOnce() throws InvalidProtocolBufferException {
        for (String sql : List.of(
                "CREATE SCHEMA s",
                "CREATE TABLE s.t AS SELECT 1 AS n",
                "INSERT INTO s.t VALUES (10)",
                "UPDATE s.t SET n = n + 1",
                "CREATE OR REPLACE TABLE s.t AS SELECT n + 1 AS n, 0 AS m FROM s.t",
                "ALTER TABLE s.t RENAME m TO k",
                "CREATE VIEW v AS SELECT 1",
                "CREATE OR REPLACE VIEW v AS FROM s.t",
                "CREATE TABLE u (n INT, k INT)",
                "INSERT INTO u FROM v",
                "DROP VIEW v",
                "DROP TABLE s.t",
                "DROP SCHEMA s",
                "ALTER TABLE u RENAME TO t")) {
            TestEngine.Query query = engine.query(tenant, sql);
            query.afterSaveBeforeCommit = LateRerunsIT::die;
            assertFails(UNAVAILABLE, "died", query::attempt);
            backdateKey(query, Duration.ofHours(5));
            long rows = query.attempt().rows();

            assertThat(query.finish().rows()).as(sql).isEqualTo(rows);
        }
        assertRows("FROM t", "3|0", "12|0");
    }

    @Test
    void aQueryThatIsHandedOnAtOnceKeepsItsPinsForADay() throws InvalidProtocolBufferException {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query query = engine.query(tenant, "FROM t");
        query.sink = dyingSink();
        assertFails(UNAVAILABLE, "died", query::attempt);

        awaitPinOfADay(query.firstPinId());
    }

    @Test
    void aQueryWhosePinsHaveEndedStartsOverOnNewSnapshots() throws InvalidProtocolBufferException {
        List.of("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE u AS SELECT 1 AS m")
                .forEach(this::run);
        TestEngine.Query read = handedOn("SELECT n, m FROM t, u");
        TestEngine.Query write = handedOn("UPDATE t SET n = n * 10");
        List.of("UPDATE t SET n = 2", "UPDATE u SET m = 2").forEach(this::run);

        for (TestEngine.Query query : List.of(read, write)) {
            PinnedTable.release(tenant, query.firstPinId());
            query.finish();
        }

        assertThat(read.rows()).containsExactly("2|2");
        assertRows("FROM t", "20");
    }

    @Test
    void butItsWriteNeverMovesOnToTheNextTableOfItsName() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query query = handedOn("DELETE FROM t WHERE n > 0");
        query.releasePins();
        List.of("ALTER TABLE t RENAME TO retired", "CREATE TABLE t AS SELECT 2 AS n")
                .forEach(this::run);

        assertFails(NO_SUCH_TABLE, "dropped or renamed", query::finish);
        assertRows("FROM t", "2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavedChangeLandsOnceAfterItsPinsAndItsSnapshotHaveEnded(boolean wasSent) {
        run("CREATE TABLE t WITH ('history.expire.max-snapshots-to-keep' = '1') AS SELECT 1 AS id, 0 AS n");
        TestEngine.Query query = engine.query(tenant, "UPDATE t SET n = n + 1 WHERE id = 1");
        query.afterSaveBeforeCommit = LateRerunsIT::die;
        assertFails(UNAVAILABLE, "died", query::attempt);
        if (wasSent) {
            query.attempt();
        }
        query.releasePins();
        List.of("UPDATE t SET n = n + 10", "INSERT INTO t VALUES (2, 0)").forEach(this::run);

        assertThat(query.finish().rows()).isEqualTo(1);
        assertRows("FROM t", "1|11", "2|0");
    }

    private TestEngine.Query handedOn(String sql) {
        TestEngine.Query query = engine.query(tenant, sql);
        query.afterSave = LateRerunsIT::die;
        assertFails(UNAVAILABLE, "died", query::attempt);
        return query;
    }

    private static void backdateKey(TestEngine.Query query, Duration age) throws InvalidProtocolBufferException {
        Checkpoint.Builder saved = Checkpoint.parseFrom(query.checkpoint).toBuilder();
        Change.Builder change = saved.getChangeBuilder();
        long timeMs = KeyLifetimes.timeMs(change.getKey()) - age.toMillis();
        String date = "%08x-%04x".formatted(timeMs >> 16, timeMs & 0xFFFF);
        change.setKey(date + change.getKey().substring(date.length()));
        query.checkpoint = saved.build().toByteString();
    }

    @Test
    void aRunningQueryExtendsItsPinsAndReleaseEndsThem() throws InvalidProtocolBufferException {
        run("CREATE TABLE t AS SELECT 1 AS n");
        TestEngine.Query query = engine.query(tenant, "SELECT max(sleep_ms(600000 * n)) FROM t");
        Thread runner = Thread.startVirtualThread(() -> assertThatThrownBy(query::finish));
        await().atMost(PATIENCE).until(() -> !query.checkpoint.isEmpty());
        String pinId = query.firstPinId();

        awaitPinOfADay(pinId);
        runner.interrupt();
        await().atMost(PATIENCE).untilAsserted(() -> assertFails(EXPIRED, "the pin has ended", () -> endMs(pinId)));
    }

    private void awaitPinOfADay(String pinId) {
        long inHalfADay = Instant.now().plus(Duration.ofHours(12)).toEpochMilli();
        await().atMost(PATIENCE).until(() -> endMs(pinId), ms -> ms > inHalfADay);
    }

    /** A renewal never shortens a lease, so this one only shows it. */
    private long endMs(String pinId) {
        return tenant.rest()
                .send("POST", tenant.prefix().to("pins", pinId, "renew"), Map.of("lease-seconds", 1), Resend.FREELY)
                .required("expires-at-ms")
                .asLong();
    }
}
