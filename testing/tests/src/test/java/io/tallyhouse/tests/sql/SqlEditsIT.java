package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Pin;
import io.tallyhouse.query.engine.StatementOutcome;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.junit.jupiter.api.Test;

/** An edit costs what it changes. */
class SqlEditsIT extends SqlTest {
    private static final String DIGEST = "SELECT count(*), sum(id), sum(hash(id, note) % 1000) FROM t";

    @Test
    void aFewRowsOfLargeFilesCostOnlyDeleteFilesUntilATenthHasGone() {
        twoLargeFiles();
        List<String> large = table("t").files().paths();

        assertThat(change("DELETE FROM t WHERE id % 20000 = 7").rows()).isEqualTo(10);
        assertThat(files(FileContent.POSITION_DELETES)).hasSize(2).allMatch(file -> file.recordCount() == 5);
        change("UPDATE t SET note = 'new' WHERE id IN (7, 8)");
        change("DELETE FROM t USING range(3) WHERE id = 9");
        change("MERGE INTO t USING (VALUES (10), (-1)) s(id) ON s.id = t.id"
                + " WHEN MATCHED THEN UPDATE SET note = NULL WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'inserted')");

        assertThat(table("t").files().paths()).containsAll(large);
        assertThat(files(FileContent.DATA))
                .extracting(ContentFile::recordCount)
                .containsExactlyInAnyOrder(100_000L, 100_000L, 1L, 2L);
        assertSameAsPlain(DIGEST);
        try (Pin pin = table("t").pin()) {
            assertThat(Iterables.size(pin.rows())).isEqualTo(199_990);
        }

        change("DELETE FROM t WHERE id BETWEEN 100 AND 6000");
        assertThat(table("t").files().paths()).containsAll(large);
        change("DELETE FROM t WHERE id BETWEEN 6000 AND 12000");
        assertThat(table("t").files().paths()).filteredOn(large::contains).hasSize(1);

        run("ALTER TABLE t SET ('write.delete.mode' = 'copy-on-write')");
        change("DELETE FROM t WHERE id = 150000");
        assertThat(table("t").files().paths()).doesNotContainAnyElementsOf(large);
        assertSameAsPlain(DIGEST);
    }

    @Test
    void aTransactionReadsItsOwnDeletesAndCommitsThoseWhoseFilesStay() {
        twoLargeFiles();
        String token = "new";
        for (String sql : List.of(
                "DELETE FROM t WHERE id IN (1, 100001)",
                "UPDATE t SET note = 'new' WHERE id IN (1, 2, 3)",
                "DELETE FROM t WHERE id IN (1, 2, 100001)",
                "DELETE FROM t WHERE id >= 100000")) {
            TestEngine.Query query = engine.query(tenant, sql);
            query.transaction = token;
            StatementOutcome outcome = query.attempt();
            assertThat(outcome.rows()).as(sql).isEqualTo(plain.run(sql));
            token = outcome.transaction();
        }
        assertThat(files(FileContent.POSITION_DELETES)).isEmpty();
        TestEngine.Query commit = engine.query(tenant, "COMMIT");
        commit.transaction = token;
        commit.finish();

        assertThat(files(FileContent.POSITION_DELETES))
                .extracting(ContentFile::recordCount)
                .containsExactlyInAnyOrder(1L, 2L);
        assertSameAsPlain(DIGEST);
    }

    @Test
    void twoEditsOfOneRowActInTurnAndThoseOfTwoFilesDoNotStopEachOther() {
        twoLargeFiles();
        String first = "UPDATE t SET note = note || '!' WHERE id = 1";

        assertThat(startsOver(first, first)).isTrue();
        assertThat(startsOver("DELETE FROM t WHERE id = 2", "DELETE FROM t WHERE id = 2"))
                .isTrue();
        assertThat(startsOver("DELETE FROM t WHERE id = 3", "DELETE FROM t WHERE id = 100003"))
                .isFalse();
        assertSameAsPlain(DIGEST);
    }

    @Test
    void aFileIsRemovedUnreadOnlyIfItsStatisticsProveThatEveryRowGoes() {
        both("CREATE TABLE t (id BIGINT, note TEXT)");
        run("ALTER TABLE t SET ('compaction.enabled' = 'false', 'write.delete.mode' = 'merge-on-read')");
        for (String rows : List.of(
                "(1, 'a'), (2, 'whole')",
                "(3, 'a'), (NULL, 'has a null')",
                "(4, 'a'), (5, 'has a delete')",
                "(8, 'a'), (9, 'whole')",
                "(9, 'a'), (10, 'ends on the constant')",
                "(11, 'a'), (12, 'outside')")) {
            both("INSERT INTO t VALUES " + rows);
        }
        change("DELETE FROM t WHERE id = 4");

        StatementOutcome deleted = change("DELETE FROM t WHERE id < 10");

        assertThat(deleted.rows()).isEqualTo(7);
        // Two keep a row, and the one that has a delete file is read with it to count its rows.
        assertThat(deleted.filesRead()).isEqualTo(4);
        assertSameAsPlain("FROM t");
        assertThat(change("DELETE FROM t WHERE id > 10 AND note <> 'a'").rows()).isEqualTo(1);
        both("INSERT INTO t VALUES (20, 'a'), (21, 'b')");
        assertThat(change("DELETE FROM t WHERE id >= 20").filesRead()).isZero();
        assertSameAsPlain("FROM t");
    }

    private void twoLargeFiles() {
        both("CREATE TABLE t (id BIGINT, note TEXT)");
        run("ALTER TABLE t SET ('compaction.enabled' = 'false')");
        both("INSERT INTO t SELECT range, md5(range::TEXT) FROM range(100000)");
        both("INSERT INTO t SELECT range, md5(range::TEXT) FROM range(100000, 200000)");
    }

    private StatementOutcome change(String sql) {
        StatementOutcome outcome = run(sql);
        assertThat(outcome.rows()).as(sql).isEqualTo(plain.run(sql));
        return outcome;
    }

    private boolean startsOver(String overtaken, String overtaking) {
        TestEngine.Query query = engine.query(tenant, overtaken);
        boolean[] hasStartedOver = {false};
        query.beforeCommit = () -> {
            change(overtaking);
            query.afterSave = () -> hasStartedOver[0] = true;
        };
        assertThat(query.finish().rows()).isEqualTo(plain.run(overtaken));
        return hasStartedOver[0];
    }

    private List<ContentFile<?>> files(FileContent content) {
        return table("t").files().stream()
                .<ContentFile<?>>map(ListedFile::file)
                .filter(file -> file.content() == content)
                .toList();
    }
}
