package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.TOO_LARGE;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Forms that stock DuckDB gets wrong even without its optimizer, so that it is no oracle for them. */
class SqlStandardIT extends SqlTest {
    @Test
    void aNullListIsUnknownAndNotEmpty() {
        run("CREATE TABLE t AS FROM (VALUES (1, ['a']), (2, ['b']), (3, NULL), (4, [])) v(id, tags)");

        assertPicks("", """
                2,4   # NOT ('a' = ANY(tags))
                2,4   # 'a' <> ALL((tags))
                2,4   # NOT 'a' ~ SOME(tags)
                1,4   # 'A' ~* ALL(tags)
                none  # id <> ALL(NULL)
                none  # id > ALL(NULL::INTEGER[2])
                none  # id NOT IN [1, NULL]
                none  # id NOT IN CAST(list_value(1, (NULL)) AS BIGINT[])
                1     # id IN [1, NULL]
                1     # id = ANY((SELECT 1) UNION (SELECT 9))
                1,2   # id = ANY((SELECT [1]) || [2])
                """);
        run("DELETE FROM t WHERE 'a' <> ALL(tags)");
        assertRows("SELECT id FROM t", "1", "3");
    }

    @Test
    void rowsAreComparedFieldByField() {
        run("CREATE TABLE t AS FROM (VALUES (1, 5), (2, NULL), (3, 7)) r(id, v)");

        assertPicks("", """
                3     # (id, v) NOT IN ((2, 3), (1, 5), (9, 1), (9, 2), (9, 3), (9, 4), (9, 5), (9, 6), (9, 7))
                none  # (id, v) NOT IN ((2, 3), (1, 5), (3, NULL), (9, 2), (9, 3), (9, 4), (9, 5), (9, 6), (9, 7))
                1,3   # 'é' <> '' AND ((id, v)) <> row((2)::BIGINT, 3)
                3     # (id, v) > (2, 3)
                1,3   # (id, v) IS NOT NULL
                2     # (v, v) IS NULL
                1,3   # (id, v) NOT BETWEEN (2, 0) AND (2, 9)
                1     # ((id, v) = (2, 3), id) <= (false, 2)
                1     # CASE (id, v) = (1, 5) WHEN true THEN true WHEN false THEN false END
                1     # CASE (id, v) WHEN (3, 8) THEN false WHEN (1, 5) THEN true END
                2     # (id, v) IS NOT DISTINCT FROM (2, NULL)
                """);
        assertRefused(UNSUPPORTED, "in a subquery", "FROM t WHERE (random(), v) < (0.5, 1)");
        assertRefused(TOO_LARGE, "written out", "SELECT " + "(".repeat(25) + "true" + ", 1) < (true, 2)".repeat(25));
        run("DELETE FROM t WHERE (id, v) NOT IN ((2, 3), (1, 5))");
        assertRows("SELECT id FROM t", "1", "2");
    }

    @Test
    void aTestInsideInIsKept() {
        run("CREATE TABLE t AS FROM (VALUES (1, true), (2, false), (3, true)) v(id, paid)");

        assertPicks("", """
                3     # paid NOT IN (EXISTS (SELECT 1 WHERE id = 1))
                1,2   # paid IN ((id IN (SELECT 1)))
                1,2   # paid IN ((SELECT id) IN (SELECT 1))
                1,2   # paid IN (id = ANY([1]))
                1     # id IN ((SELECT 1 WHERE 2 IN (2)))
                """);
    }

    @Test
    void anOrderUnderACollationIsRefusedForAnyAndAll() {
        run("CREATE TABLE t AS FROM (VALUES (1, 'Bern'), (2, 'oslo'), (3, 'Zug')) r(id, v)");
        run("CREATE VIEW german AS SELECT v COLLATE de AS v FROM t");

        assertRefused(UNSUPPORTED, "min or max", "DELETE FROM t WHERE v COLLATE de >= ALL (SELECT v FROM t)");
        assertRefused(UNSUPPORTED, "min or max", "DELETE FROM t WHERE v > ANY (FROM german)");
        assertRows("SELECT id FROM t WHERE id >= ALL (SELECT id FROM t) ORDER BY v COLLATE de", "3");
        assertRows("SELECT id FROM t WHERE v COLLATE de >= (SELECT max(v) FROM german)", "3");
    }

    @Test
    void unicodeEscapesGiveTheirCharacters() {
        run("CREATE TABLE t (s VARCHAR)");
        run("INSERT INTO t VALUES (E'caf\\u00e9'), (e'\\uD83D\\uDE00\\U0001F600'), (E'\\u0027\\\\u0041\\u005c')");

        assertRows("FROM t", "café", "😀😀", "'\\u0041\\");
        for (String bad : List.of("C:\\users", "\\uD83D", "\\u0000", "\\U00110000")) {
            assertRefused(INVALID, "Unicode escape", "SELECT E'" + bad + "'");
        }
    }

    @Test
    void anHourThatRepeatsIsTwoHours() {
        run(
                "CREATE TABLE t AS SELECT id, TIMESTAMPTZ '2025-11-02 03:30Z' + to_hours(id) AS happened FROM range(1, 5) r(id)");

        assertPicks("America/New_York", """
                1     # date_trunc('hour', happened) = '2025-11-02 00:00'
                1,2   # date_trunc('hour', happened) <= '2025-11-02 01:00-04'
                3,4   # datetrunc('minute', happened) > '2025-11-02 01:30-04'
                none  # date_trunc('second', happened) <> happened
                """);
        run("UPDATE t SET happened = happened - INTERVAL '7 days 5 hours'");
        assertPicks("Atlantic/Azores", """
                2,3,4 # date_trunc('day', happened) = '2025-10-26'
                2,3,4 # happened::DATE = '2025-10-26'
                2,3,4 # happened::DATE >= '2025-10-26'
                1     # date_trunc('day', happened) < '2025-10-26'
                """);
    }

    @Test
    void theHoursOfAnUnnestedListAreKept() {
        assertRows("SELECT hour(date_trunc('hour', unnest([TIMESTAMP '2027-01-05 07:30'])))", "7");
    }

    /** Each line has the ids of the rows that a condition picks, and then the condition. */
    private void assertPicks(String timeZone, String cases) {
        assertAll(cases.lines().map(line -> line.split(" +# ", 2)).map(each -> () -> {
            TestEngine.Query query = engine.query(
                    tenant, "SELECT coalesce(string_agg(id, ',' ORDER BY id), 'none') FROM t WHERE " + each[1]);
            query.timeZone = timeZone;
            query.finish();
            assertThat(query.rows()).as(each[1]).containsExactly(each[0]);
        }));
    }
}
