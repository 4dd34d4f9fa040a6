package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong answers of the pinned DuckDB, each of which we mend or refuse. */
class MendedExpressionsIT extends SqlTest {
    @BeforeEach
    void createTable() {
        run("""
                CREATE TABLE t AS SELECT id, v, {x: zero::DOUBLE} AS s, -id::DOUBLE AS dbm, to_hours(12 * id) :: VARCHAR AS took,
                    moment::TIMESTAMP AS moment, 'UTC+05:30' AS zone, TIMESTAMPTZ '2021-11-07 23:10-05' AS late, DATE '2021-11-07' AS day
                FROM (VALUES (1, 'Oslo', '0', '2027-01-05 12:00'), (2, 'oslo', '-0', 'infinity'), (3, NULL, '7', 'infinity'))
                    r(id, v, zero, moment)""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            -1    @ SELECT approx_quantile(dbm, 0.99) FROM t
            -2    @ SELECT APPROX_QUANTILE(DISTINCT (dbm), (0.99)) FILTER (WHERE id > 1) FROM t
            -1    @ SELECT dbm.approx_quantile([0.5, 0.99])[2] FROM t
            -2    @ SELECT approx_quantile(dbm, 0.99) OVER w FROM t WINDOW w AS (ORDER BY id DESC) QUALIFY id = 2
            -1    @ PIVOT (SELECT dbm, 'a' AS k FROM t) ON k IN ('a') USING approx_quantile(dbm, 0.99)
            true  @ SELECT approx_quantile(dbm::DECIMAL(9, 2), 0.99) = -1 AND year(approx_quantile(day - 30000 - id, 0.99)) < 1950 FROM t
            31|31 @ SELECT day(TIMESTAMPTZ '2024-03-01' + INTERVAL '1 month -1 second'), day((INTERVAL 1 MONTH - INTERVAL (1) SECOND) + TIMESTAMPTZ '2024-03-01')
            2021  @ SELECT DISTINCT year(COLUMNS(*)::TIMESTAMPTZ) FROM (SELECT day FROM t)
            4     @ SELECT count(m) FROM (SELECT month(day::TIMESTAMPTZ) AS m FROM t GROUP BY GROUPING SETS ((month(day::TIMESTAMPTZ), id), (MONTH(day::timestamptz))))
            0     @ SELECT count_if(v = 'x') FROM t WHERE id = 3
            30    @ SELECT minute(moment AT TIME ZONE 'UTC+05:30') FROM t WHERE id = 1
            6|30  @ SELECT hour(timezone(zone, moment)), minute((moment || ' ' || zone)::TIMESTAMPTZ) FROM t WHERE id = 1
            45|15 @ SELECT minute(TIMESTAMPTZ '2027-01-05 12:00:00 UTC-0345'), minute(CAST('2027-01-05 12:00:00 UTC+5:45' AS TIMESTAMP WITH TIME ZONE))
            30    @ SELECT minute(strptime('2027 ' || zone, '%Y %Z')) FROM t WHERE id = 1
            1     @ SELECT id FROM t WHERE NOT (moment::DATE = DATE 'infinity' OR (moment = 'infinity' AND id = 3))
            1     @ SELECT count(*) FROM (SELECT moment::DATE AS d FROM t WHERE NOT (d = DATE 'infinity' OR (moment = 'infinity' AND id = 3)))
            0     @ SELECT count(*) FROM (SELECT v COLLATE NOCASE k FROM t WHERE id = 1 EXCEPT SELECT v FROM t WHERE id = 2) WHERE ascii(k) = 79
            2     @ SELECT count(*) FILTER (a.s::VARCHAR <> b.s::VARCHAR) FROM t a JOIN t b ON a.s = b.s
            0     @ SELECT count(*) FROM t a, t b WHERE (a.id + b.id) / 0e0 > 0 AND (a.id + b.id) / '-0.0'::DOUBLE > 0
            0     @ SELECT count(*) FROM t WHERE signbit(id * 0e0) AND signbit(id * (0e0 * -1))
            3     @ SELECT id FROM t WHERE greatest(took::INTERVAL, INTERVAL 1 DAY, NULL) > INTERVAL 1 DAY
            0     @ SELECT count(*) FROM range(999) WHERE CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END IS NULL
            true  @ SELECT count(*) BETWEEN 1 AND 998 FROM (SELECT unnest(range(999)) FROM t WHERE id = 1) WHERE random() < 0.5
            4     @ SELECT count(*) FROM (SELECT DISTINCT unnest([id, id + 1]) FROM t)
            6     @ SELECT count(*) FROM (SELECT a.id, b.id FROM t a, t b GROUP BY GROUPING SETS ((a.id), (b.id)))
            -1    @ SELECT approx_quantile(dbm, 0.99 ORDER BY id, v) FROM t
            7     @ SELECT count(*) FROM (SELECT 1 FROM (SELECT id AS x, s FROM t) GROUP BY ROLLUP (x, s.x))
            5     @ SELECT count(y) FROM (SELECT year(day::TIMESTAMPTZ) y FROM t GROUP BY ROLLUP (year(day::TIMESTAMPTZ), id), year(day::TIMESTAMPTZ) ORDER BY 1)
            3     @ SELECT count(*) FROM t ASOF JOIN generate_series(DATE '2020-01-01', current_date, INTERVAL 1 MONTH) g(m) ON day >= m
            3     @ SELECT count(*) FROM t ASOF JOIN range((SELECT max(id) FROM t)) r(n) ON id >= n
            true  @ SELECT least(INTERVAL 36 HOUR, INTERVAL 1 DAY) = INTERVAL 1 DAY
            0|0   @ SELECT count(list_select([{a: id}], [2])[1].a), count(list_where([{a: id}], [false, true])[1].a) FROM t
            {}|{} @ SELECT json_merge_patch('5', ('{"a": null}'))::VARCHAR, json_merge_patch('{}', '1', '{"a": null}')::VARCHAR
            {}    @ SELECT to_json(5).json_merge_patch('{"a": null}')::VARCHAR
            2|1   @ SELECT median(id)::INTEGER m, rank() OVER (ORDER BY median(id)) FROM t HAVING m > 1
            3     @ SELECT count(*) FROM (SELECT dbm::DECIMAL(9, 2) a, a * 2, try(v::DECIMAL(9, 2)), rank() OVER (ORDER BY id::DECIMAL(9, 2)) FROM t)
            3     @ WITH k AS (SELECT count(c.*) m FROM t c) SELECT max(m) FROM t LEFT JOIN k ON m = id
            2|3   @ SELECT count(b.*), count(t.*) FROM t LEFT JOIN t b ON b.id = t.id + 1 AND true
            true  @ SELECT median(id::DECIMAL(18, 2)) = 2 AND median(90071992547409.93::DECIMAL(38, 2)) = 90071992547409.93 FROM t
            1|5   @ SELECT (MAP {'0': 1})['0'], ('[4, 5]'::JSON)[1]::INTEGER
            6     @ SELECT count(*) FROM (SELECT unnest([1, 2]), (SELECT sum(b.id) FROM t b WHERE b.id = t.id) FROM t)
            1.36  @ SELECT sum(('0.00123e' || id)::DECIMAL(4, 2)) FROM t
            5.00  @ SELECT sum(try(v::DECIMAL(9, 2))) FROM (VALUES ('0.05e2'), ('v .05e3 x')) r(v)
            """)
    void isAnsweredRightly(String right, String sql) {
        assertRows(sql, right);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            in two ways   @ SELECT t.v, id FROM t GROUP BY GROUPING SETS ((t.v, id), (v))
            in two ways   @ SELECT t.v, id FROM t GROUP BY GROUPING SETS ((1, 2), (V))
            in two ways   @ SELECT upper(v) AS c, id FROM t GROUP BY GROUPING SETS ((c, id), (UPPER(app.t.V)))
            in two ways   @ SELECT id, v FROM t GROUP BY GROUPING SETS ((#1, v), (id))
            in two ways   @ SELECT * FROM (SELECT id, v FROM t) GROUP BY GROUPING SETS ((1, 2), (id))
            in two ways   @ SELECT 1 FROM t GROUP BY GROUPING SETS ((day::TIMESTAMPTZ, id), (CAST(day AS TIMESTAMPTZ)))
            UNION ALL     @ SELECT 42 FROM t GROUP BY GROUPING SETS ((), ())
            another name  @ SELECT id % 2 AS x, id % 3 AS "0", x + 100 FROM t GROUP BY x, "0"
            inside OVER   @ SELECT lag(v ORDER BY id IGNORE NULLS) OVER () FROM t
            inside OVER   @ SELECT LEAD(v, 1, 'x' ORDER BY id IGNORE NULLS) OVER () FROM t
            with a join   @ SELECT rank(ORDER BY id // 2) OVER (ORDER BY id // 2 ROWS 1 PRECEDING) FROM t
            NULLS LAST    @ SELECT arg_min_nulls_last(id, v) FROM t
            bernoulli     @ FROM t USING SAMPLE 10 PERCENT (reservoir)
            try_strptime  @ SELECT try_strptime(v, ['%H%z', '%H']) FROM t
            row_number    @ WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL (SELECT 2 FROM r WHERE n < 2 UNION ALL SELECT 2 FROM r WHERE n < 2 LIMIT 1)) FROM r
            lower()       @ SELECT approx_count_distinct(v COLLATE NOCASE) FROM t
            in a subquery @ SELECT DISTINCT unnest({a: 1, b: id}) FROM t
            in a subquery @ SELECT unnest({a: 1, b: id}), v FROM t ORDER BY #2
            one after     @ SELECT late + 2 * INTERVAL '1 month -1 second' FROM t
            LIMIT 1       @ FROM t ASOF JOIN LATERAL (FROM range(9) r(n) WHERE n <> id) ON id >= n
            LIMIT 1       @ FROM t ASOF JOIN (FROM range(9) r(n) WHERE n <> t.id) ON id >= n
            LIMIT 1       @ FROM t ASOF JOIN (FROM range(9) r(n) WHERE n <> id) ON id >= n
            LIMIT 1       @ FROM range(3) l(id) ASOF LEFT JOIN unnest([id, 1]) r(n) ON id >= n
            parentheses   @ SELECT 5 + ~id & 12 FROM t
            in a subquery @ SELECT unnest({a: 1, b: id}), v FROM t UNION ALL SELECT 1, 2, 'a' ORDER BY t.v
            use EXPLAIN   @ SELECT system.main.JSON_serialize_plan('FROM duckdb_settings()')
            DOUBLE first  @ SELECT '0.00123e3'::DECIMAL(4, 2)
            DOUBLE first  @ SELECT try(['0.00123e' || id]::DECIMAL(4, 2)[]) FROM t
            strptime      @ SELECT TIMESTAMP '2027-01-05 01:30:00 PM'
            strptime      @ SELECT TIMESTAMP '2027-01-05' < '2027-01-05 12:30:00 am'
            strptime      @ SELECT ('2027-01-05 01:30:00.' || id || ' PM')::TIMESTAMP WITHOUT TIME ZONE FROM t
            json ->       @ SELECT ('{"0": 1}'::JSON)['0']
            json ->       @ SELECT to_json(s)['x"."y'] FROM t
            never NULL    @ SELECT count(b.*) FROM t LEFT JOIN (SELECT NULL::INTEGER AS x) b ON true
            never NULL    @ SELECT count(s.*) FROM range(3) r(n) LEFT JOIN t ON id = n
            outside the   @ SELECT (SELECT unnest([coalesce(sum(b.id), 0)]) FROM t b WHERE b.id = t.id + 9) FROM t WHERE id = 1
            write +05:30  @ SELECT ['2027-01-05 12:00:00 UTC+05:30']::TIMESTAMPTZ[]
            write +05:30  @ SELECT {a: moment || ' ' || zone}::STRUCT(a TIMESTAMPTZ) FROM t WHERE id = 1
            write +05:30  @ SELECT coalesce(late, '2027-01-05 12:00:00 UTC+05:30') FROM t
            DECIMAL(38    @ SELECT median(x) FROM (SELECT 90071992547409.93::DECIMAL(18, 2) AS x FROM t WHERE id < 3)
            to a list     @ SELECT list(a) OVER (ROWS UNBOUNDED PRECEDING) FROM (VALUES ([1]::INT[1]), ([2]::INT[1])) v(a)
            in a subquery @ SELECT COLUMNS(lambda c: c = 'id') FROM t FULL JOIN t b USING (id)
            in a subquery @ SELECT COLUMNS([c FOR c IN b.* IF c = 'id']) FROM t, t b
            their epoch   @ SELECT entropy(took::INTERVAL) OVER () FROM t
            their epoch   @ SELECT min(took::INTERVAL, 2) FROM t
            to BIGINT     @ SELECT fill(id::TINYINT) OVER (ORDER BY id) FROM t
            TIMESTAMP fir @ SELECT TRY_CAST(TIMESTAMP_NS '2025-01-01' AS TIMESTAMP_S)
            use LIKE      @ SELECT ends_with(v COLLATE NOCASE, 'O') FROM t
            WITHIN GROUP  @ SELECT quantile(id, 0.25 ORDER BY id DESC) FROM t
            zone's name   @ SELECT strptime(v, '%z %Z') FROM t
            in one step   @ SELECT finalize(approx_top_k(v, 1) EXPORT_STATE) FROM t
            sort it       @ WITH RECURSIVE r(k, v) USING KEY (k, min(v, 3)) AS (SELECT 0, 1 UNION ALL SELECT 0, 2 FROM r WHERE false) FROM r
            """)
    void isRefusedWithTheWayRound(String wayRound, String sql) {
        assertThatThrownBy(() -> run(sql)).hasMessageContaining(wayRound);
    }

    @Test
    void aRespelledColumnKeepsItsNameAndType() {
        plain.run("CREATE TABLE t (id INTEGER, day DATE, dbm DOUBLE)");
        assertSameAsPlain("""
                SELECT column_name, column_type FROM (DESCRIBE SELECT (day)::TIMESTAMPTZ, (count_if(id > 1)), NOT (id, 1) = (2, 3),
                    1 + approx_quantile(dbm, 0.5), approx_quantile(id, [0.5]), count_if(true) IS NULL, approx_quantile(dbm::FLOAT, 0.5),
                    count_if(id > 1) / count(*), ARRAY(SELECT day::TIMESTAMPTZ) AS a, x: count_if(false)
                FROM t GROUP BY id, day)""");
        assertSameAsPlain("""
                SELECT column_name FROM (DESCRIBE SELECT count_if(id > 1) OVER w, id = ANY([1]) FROM t WINDOW w AS (ORDER BY id))""");
        assertSameAsPlain("""
                SELECT column_name FROM (DESCRIBE FROM (PIVOT (SELECT id, day, dbm FROM t) ON id IN (1) USING max(day::TIMESTAMPTZ), approx_quantile(dbm, 0.5)))""");
    }

    @Test
    void nestedCastsDoNotMultiplyTheirGuards() {
        assertRows(
                "SELECT %s id %s FROM t WHERE id = 1"
                        .formatted("coalesce(".repeat(12), ", 0)::DECIMAL(9, 2)".repeat(12)),
                "1.00");
    }

    @Test
    void aDayWithNoMidnightCounts() {
        assertThat(inZone("America/Sao_Paulo", """
                SELECT date_diff('day', TIMESTAMPTZ '2015-10-18 12:00', '2015-10-19 12:00'),
                    datediff('hour', TIME '01:00', TIME '03:00'), date_diff('day', day, late),
                    date_diff('day', TIMESTAMPTZ '2024-01-02T01:00:00Z', '2024-01-02T01:00:00Z')
                FROM t WHERE id = 1""")).containsExactly("1|2|1|0");
    }

    /** DuckDB gets this and the next wrong if the filter stands directly over its Parquet reader. */
    @Test
    void theLastHourOfALongDayIsRead() {
        assertThat(inZone("America/New_York", "SELECT count(*) FROM t WHERE late::DATE = '2021-11-07'"))
                .containsExactly("3");
    }

    @Test
    void aTimeOfDayIsNotJudgedByItsTimestampsBounds() {
        run("CREATE TABLE h AS SELECT TIMESTAMP '2020-01-01 00:30' + to_hours(n) AS u FROM range(26) r(n)");
        assertRows("SELECT count(*) FROM h WHERE u::TIMETZ::TIME > '03:00'", "21");
    }

    @Test
    void datesInASubqueryAreNotTakenForUtc() {
        String query = "SELECT count(*) FROM t WHERE date_trunc('day', late) IN (SELECT %s FROM t)";
        assertFails(UNSUPPORTED, "cast those", () -> inZone("America/New_York", query.formatted("day")));
        assertThat(inZone("America/New_York", query.formatted("day::TIMESTAMPTZ")))
                .containsExactly("3");
    }

    @Test
    void aWriteKeepsTheMinutesOfAZone() {
        run("CREATE TABLE w (id INTEGER, happened TIMESTAMPTZ)");
        run("INSERT INTO w VALUES (0, '2027-01-05 12:00:00 UTC+05:30'), (9, NULL)");
        run("INSERT INTO w SELECT id, moment || ' ' || zone FROM t WHERE id = 1");
        run("UPDATE w SET happened = '2027-01-05 12:00:00 UTC+05:30' WHERE id = 9");
        assertRows("SELECT count(*) FROM w WHERE happened = '2027-01-05 06:30Z'", "3");
    }

    @Test
    void aWriteStoresNoMisreadText() {
        run("CREATE TABLE clock (seen TIMESTAMP, note VARCHAR)");
        assertRefused(UNSUPPORTED, "strptime", "INSERT INTO clock (seen) VALUES ('2027-01-05 11:30:00 PM')");
        assertRefused(INVALID, "strptime", "INSERT INTO clock (seen) SELECT '2027-01-05 11:30:00 PM'");
        run("INSERT INTO clock SELECT '2027-01-05 11:30:00 AM', '2027-01-05 11:30:00 PM'");
        assertRefused(INVALID, "strptime", "UPDATE clock SET seen = note");

        run("CREATE TABLE w (times TIMESTAMPTZ[], price DECIMAL(4, 2))");
        assertRefused(INVALID, "+05:30", "INSERT INTO w (times) SELECT ['2027-01-05 12:00:00 UTC+05:30']");
        run("INSERT INTO w (price) SELECT '0.00123e3'");
        run("INSERT INTO w VALUES (['2027-01-05 12:00:00+05:30'], '1.23e0'), (NULL, NULL), ([], DEFAULT)");
        run("INSERT INTO w SELECT NULL, NULL");
        run("UPDATE w SET price = 2, times = [] WHERE price IS NULL");
        assertRows("SELECT sum(price), max(minute(times[1])) FROM w", "8.46|30");
    }

    @Test
    void anUntypedNullCanBeAnInstant() {
        run("UPDATE t SET late = NULL");
        run("INSERT INTO t (id, late) SELECT 4, NULL");
        run("INSERT INTO t (id, late) VALUES (5, DEFAULT)");
        assertRows("SELECT count(*), count(late), count(moment AT TIME ZONE NULL) FROM t", "5|0|0");
    }

    @Test
    void aViewsColumnsHavePostgresTypes() {
        run("CREATE VIEW sums AS SELECT sum(id), 1::TINYINT, INTERVAL 1 DAY, 'a'::ENUM('a') FROM t");
        assertRows(
                "SELECT atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname = 'sums'",
                "1700",
                "21",
                "1186",
                "25");
    }

    @Test
    void aWriteDropsNoFieldOfAStruct() {
        run("CREATE TABLE w (p STRUCT(city VARCHAR, \"a, b\" MAP(VARCHAR, STRUCT(zip DECIMAL(9, 2))[])))");
        run(
                "INSERT INTO w VALUES ({CITY: 1}), (row('2', NULL)), ('{city: 3}'), (NULL), ({'a, b': MAP {'k': [{zip: 1}]}})");
        for (String write : List.of(
                "INSERT INTO w VALUES (%s)",
                "INSERT INTO w SELECT %s FROM t",
                "UPDATE w SET p = %s",
                "MERGE INTO w USING t ON false WHEN NOT MATCHED THEN INSERT VALUES (%s)")) {
            assertRefused(INVALID, "field zpi is not", write.formatted("{city: 'a', zpi: 1}"));
            assertRefused(INVALID, "field city is not", write.formatted("{'a, b': MAP {'k': [{zip: 1, city: 'a'}]}}"));
        }
        assertRows("SELECT count(*), count(p), sum(p.city::INTEGER) FROM w", "5|4|6");
    }

    @Test
    void thePresentIsTheClustersAndNotTheMachines() {
        TestEngine.Query query = engine.query(tenant, """
                    SELECT now() = '2001-02-03 04:05:06Z', current_timestamp = now(), pg_catalog.now() = now(),
                        current_date = now()::DATE, today() = current_date, localtimestamp = now(), localtime = localtimestamp::TIME,
                        current_time = now()::TIMETZ, ago(INTERVAL 0 DAY) = transaction_timestamp(), age(today()) = INTERVAL 0 DAY""");
        query.clock = InstantSource.fixed(Instant.parse("2001-02-03T04:05:06Z"));
        query.finish();

        assertThat(query.rows()).containsExactly("true" + "|true".repeat(9));
    }

    @Test
    void aViewIsListedWithTheColumnsThatItHasNow() {
        run("CREATE VIEW whole AS FROM t");
        run("CREATE VIEW broken AS SELECT v FROM t");
        run("CREATE VIEW more AS SELECT *, app.whole.late - now() AS ago, 1::TINYINT AS one FROM app.Whole");
        run("ALTER TABLE t DROP COLUMN v");
        run("ALTER TABLE t ADD COLUMN page VARCHAR");
        String listed = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name LIKE '%s'";

        assertThat(rows(listed.formatted("more")))
                .isEqualTo(rows("SELECT column_name, column_type FROM (DESCRIBE more)"));
        assertRows(listed.formatted("broken"), "v|VARCHAR");
    }

    private List<String> inZone(String zone, String sql) {
        TestEngine.Query query = engine.query(tenant, sql);
        query.timeZone = zone;
        query.finish();
        return query.rows();
    }
}
