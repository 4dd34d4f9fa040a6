package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No text loses its AM or PM, its century, its era or its zone on its way to a date or a time. */
class SqlHalfDaysIT extends SqlTest {
    /** Each counts one row, if the text {@code s} of its table is ten in the morning. */
    private static final String QUERIES = """
            FROM $ WHERE s = ts
            FROM $ WHERE NOT ts <> trim(s)
            FROM $ WHERE s IS NOT DISTINCT FROM TIMESTAMP '2027-01-05 10:00'
            FROM $ WHERE ts IN (s, '2020-01-01')
            FROM $ WHERE s IN (ts, ts::TIMESTAMP_NS)
            FROM $ WHERE s = ts::TIMESTAMP_S
            FROM $ WHERE s = ts::TIME
            FROM $ WHERE s > ts::DATE
            FROM $ WHERE ts::DATE < ALL (SELECT s FROM $)
            FROM $ WHERE ts = (SELECT max(s) FROM $)
            FROM $ WHERE '[' || s || ']' = [ts]
            FROM $ WHERE CASE s WHEN ts THEN true WHEN ts + INTERVAL 1 DAY THEN false END
            FROM $ WHERE nullif(s, ts) IS NULL
            FROM $ WHERE COLUMNS('^s$') = ts
            FROM $ a JOIN $ b ON a.s = b.ts
            FROM $ a WHERE EXISTS (FROM $ b WHERE a.s = b.ts)
            SELECT s = ts FROM $ GROUP BY s = ts HAVING s = ts
            FROM $ WHERE p.seen = ts
            FROM $ WHERE p ->> 'seen' = ts
            FROM $ WHERE p.seen = ts::TIMESTAMP_NS
            FROM $ WHERE p.seen BETWEEN ts AND '2027-01-05 11:00'
            FROM $ WHERE p.seen IN (SELECT ts FROM $)
            FROM $ WHERE ts IN (SELECT p.seen FROM $)
            FROM $ WHERE list_contains([p.seen], ts)
            FROM $ WHERE from_json(p, '{"seen": "timestamp"}').seen = ts
            FROM $ WHERE from_json(p, '"STRUCT(timestamp TEXT, seen DATETIME)"').seen = ts
            FROM $ WHERE json_transform_strict(to_json([s]), '"TIMESTAMP(3)[]"')[1] = ts
            FROM $ WHERE from_json(p, '{"seen": "time' || 'stamp"}').seen = ts
            FROM $ WHERE p.from_json('{"seen": "TIMESTAMP (3)"}').seen = ts
            FROM $ WHERE to_json([s]).from_json('"TIMESTAMP ARRAY"')[1] = ts
            FROM $ WHERE s.cast_to_type(ts) = ts
            FROM $ WHERE s::TIMESTAMP (3) = ts
            FROM $ QUALIFY lag(ts, 1, s) OVER () = ts
            FROM $ QUALIFY lead([ts], 1, [s]) OVER () = [ts]
            FROM $ WHERE list_resize([ts], 2, s)[2] = ts
            FROM $ WHERE cast_to_type(s, ts) = ts
            FROM $ WHERE to_json(s)::JSON::TIMESTAMP = ts
            FROM $ WHERE s::TIME = '10:00'
            FROM $ WHERE s::VARIANT::TIMESTAMP = ts
            WITH RECURSIVE r(x, n) AS (SELECT ts, 0 FROM $ UNION ALL SELECT s, 1 FROM r, $ WHERE n = 0) SELECT x FROM r GROUP BY x""";

    @BeforeEach
    void createTables() {
        for (String half : List.of("am", "pm")) {
            run("""
                    CREATE TABLE %1$s AS SELECT s, TIMESTAMP '2027-01-05 10:00' AS ts, json_object('seen', s) AS p
                    FROM (SELECT '2027-01-05 10:00:00 ' || upper('%1$s') AS s)""".formatted(half));
        }
    }

    @Test
    void aTextIsRefusedOnlyIfItsHourWouldChange() {
        assertAll(QUERIES.lines().map(query -> () -> {
            assertThat(assertDoesNotThrow(() -> rows(counted(query, "am")), query))
                    .as(query)
                    .containsExactly("1");
            assertThatThrownBy(() -> rows(counted(query, "pm")), "%s", query)
                    .as(query)
                    .hasMessageContaining("strptime");
        }));
    }

    private static String counted(String query, String table) {
        return "SELECT count(*) FROM (%s)".formatted(query.replace(" $", " " + table));
    }

    @Test
    void aTextThatStaysTextKeepsIt() {
        assertRows(
                "SELECT s FROM pm UNION SELECT ts FROM pm ORDER BY 1", "2027-01-05 10:00:00", "2027-01-05 10:00:00 PM");
        assertRows("SELECT coalesce(p.seen, ts) LIKE '%PM', s = p.seen FROM pm", "true|true");
        assertRows("""
                SELECT hour(r.timestamp), right(r.kept, 2) FROM (SELECT from_json(
                    json_object('timestamp', ts, 'kept', s, 'unread', s), '{"timestamp": "TIMESTAMP", "kept": "TEXT"}') AS r FROM pm)""", "10|PM");
        assertRows("SELECT hour(strptime(s, '%Y-%m-%d %I:%M:%S %p')) FROM pm", "22");
    }

    @Test
    void aJoinByNameNeedsOneType() {
        String join = "SELECT count(*) FROM (SELECT %s AS ts FROM pm) JOIN am USING (ts)";
        assertRefused(UNSUPPORTED, "join with ON", join.formatted("s"));
        assertRows(join.formatted("ts"), "1");
    }

    @Test
    void aViewIsGuardedAndCanBeJoined() {
        for (String half : List.of("am", "pm")) {
            run("""
                    CREATE VIEW of_%1$s AS SELECT ts, lag(ts::DATE, 1, left(s, 10)) OVER () AS before FROM %1$s
                    WHERE s = ts AND trim(s) = ts AND p.seen = ts AND s::TIMESTAMP = ts""".formatted(half));
        }
        assertRows("SELECT count(before) FROM of_am JOIN am USING (ts)", "1");
        assertRefused(INVALID, "strptime", "FROM of_pm");
    }

    @Test
    void noRowIsChangedForAMisreadText() {
        assertRefused(INVALID, "strptime", "DELETE FROM pm WHERE s = ts");
        assertRefused(INVALID, "strptime", "DELETE FROM am USING pm WHERE am.ts = pm.p.seen");
        assertRefused(INVALID, "strptime", "UPDATE pm SET ts = NULL WHERE ts IN (s)");
        assertRefused(INVALID, "strptime", "MERGE INTO am USING pm ON am.ts = pm.s WHEN MATCHED THEN DELETE");
        run("CREATE TABLE clock (seen TIME)");
        assertRefused(INVALID, "strptime", "INSERT INTO clock SELECT s FROM pm");
        assertRows("SELECT count(am.ts), count(pm.ts) FROM am, pm", "1|1");

        run("DELETE FROM am WHERE s = ts");
        assertRows("SELECT count(*) FROM am", "0");
    }

    @Test
    void aComputedTextStillSkipsFiles() {
        run("INSERT INTO am (ts) VALUES ('2020-01-01')");
        assertAll(List.of(
                        "ts = '2020-01-01'",
                        "ts = '2020-01-01'::VARCHAR",
                        "ts = concat('2020', '-01-01')",
                        "ts IN (strftime(DATE '2020-01-01', '%Y-%m-%d'), '2020-01-02')",
                        "ts < '\"2021-01-01\"'::JSON")
                .stream()
                .map(filter -> () -> assertThat(run("FROM am WHERE " + filter).filesRead())
                        .as(filter)
                        .isEqualTo(1)));
    }

    @Test
    void aDateIsRefusedIfItsYearOrItsEraWouldChange() {
        String queries = """
                s::DATE FROM $
                date(s) FROM $ GROUP BY date(s)
                s::TIMESTAMP::DATE FROM $
                s::TIMESTAMPTZ::DATE FROM $
                p.day::DATE FROM $
                (SELECT s FROM $)::DATE
                list_min(ARRAY(SELECT s FROM $)::DATE[])
                list_min(CAST([s] AS DATE ARRAY)) FROM $
                unnest([s])::DATE FROM $
                COLUMNS('^s$')::DATE FROM $
                ({day: s, kept: '1/2/3'}::STRUCT(day DATE, kept TEXT)).day FROM $
                from_json(p, '{"day": "da' || 'te"}').day FROM $
                from_json(to_json([s]), '"DATE ARRAY"')[1] FROM $
                s.cast_to_type(day) FROM $
                day FROM $ WHERE s >= day
                day FROM $ WHERE p.day >= day
                day FROM $ WHERE p.day >= day::TIMESTAMPTZ
                '?'::DATE
                day FROM $ WHERE day = '?'::TIMESTAMP
                day FROM $ WHERE day = '?'
                day::DATE FROM generate_series(('?' || '')::DATE, DATE '2027-03-04', INTERVAL 1000 YEAR) r(day)""";
        List<String> texts = List.of("2027-03-04 00:00:00", "3/4/27", "2027-03-04 00:00:00 BC");
        for (int at = 0; at < texts.size(); at++) {
            run(
                    "CREATE TABLE t%d AS SELECT s, DATE '2027-03-04' AS day, json_object('day', s) AS p FROM (SELECT '%s' AS s)"
                            .formatted(at, texts.get(at)));
            String outcome = at == 0 ? "2027-03-04" : "!short year";
            assertCases(queries.replace(" $", " t" + at)
                    .replace("?", texts.get(at))
                    .replaceAll("(?m)^(.+)$", outcome + " @ SELECT #1::VARCHAR FROM (SELECT $1)"));
        }
        assertCases("""
                !short year @ INSERT INTO t0 (day) VALUES ('3/4/27')
                !short year @ INSERT INTO t0 (day) SELECT s FROM t2
                !short year @ UPDATE t0 SET day = (SELECT p.day FROM t1)
                !short year @ FROM t0 AT (TIMESTAMP => '3/4/27')
                !2 columns  @ SELECT (SELECT s, s FROM t0)::DATE
                true|true   @ SELECT TRY_CAST(s AS DATE) IS NULL, TRY_CAST(p.day AS TIMESTAMP) IS NULL FROM t1
                4           @ SELECT day((TRY_CAST({a: s, b: '10-12-14'} AS STRUCT(a DATE, b TEXT))).a) FROM t0
                3|-43       @ SELECT year('0003-04-27'::DATE), year('0044-03-15 (BC)'::DATE)
                4           @ SELECT day((s[:10] || ' 10:00:00 PM')::DATE) FROM t0""");
    }

    @Test
    void aZoneMeansWhatItDoesInPostgresOrIsRefused() {
        run("CREATE TABLE t AS SELECT '2027-07-01 12:00:00 ' AS noon, NULL::TIMESTAMPTZ AS seen");
        run("UPDATE t SET seen = noon || 'BST'");

        assertCases("""
                11|20|11 @ SELECT hour(seen), hour((noon || 'pst')::TIMESTAMPTZ), hour(TIMESTAMPTZ '2027-07-01 12:00:00 CET') FROM t
                17|11    @ SELECT hour((noon || 'EST')::TIMESTAMPTZ), hour((noon || 'Europe/London')::TIMESTAMPTZ) FROM t
                11       @ SELECT hour(strptime(noon || 'BST', '%Y-%m-%d %H:%M:%S %Z')) FROM t
                !Europe/London @ SELECT (noon || 'AST')::TIMESTAMPTZ FROM t
                !Europe/London @ SELECT [noon || 'BST']::TIMESTAMPTZ[] FROM t
                !Europe/London @ SELECT strptime(noon || 'NST', '%Y-%m-%d %H:%M:%S %Z') FROM t
                !Europe/London @ FROM t WHERE seen > '2027-07-01 12:00:00 BST'
                !Europe/London @ SELECT seen AT TIME ZONE 'BST' FROM t
                !Europe/London @ SELECT make_timestamptz(2027, 7, 1, 12, 0, 0, 'BST')""");
    }
}
