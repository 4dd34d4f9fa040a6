package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.tallyhouse.model.KnownBug;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pinned DuckDB's wrong casts and decimals, beside the sound forms that resemble them. */
class CastsAndDecimalsIT extends SqlTest {
    @BeforeEach
    void createTable() {
        run("""
                CREATE TABLE t AS SELECT 1 AS id, '2027-01-05 12:00:00 UTC+05:30' AS said, TIMESTAMPTZ '2027-01-05 06:30Z' AS seen,
                    DATE '2027-01-05' AS day""");
    }

    @Test
    void areAnsweredRightly() {
        forEachLine("""
                [null,1]  @ SELECT [NULL, '1']::JSON[]::JSON::VARCHAR
                1|[1]     @ SELECT (('{"a": ' || id || '}')::JSON -> 'a')::JSON::VARCHAR, [id]::JSON::VARCHAR FROM t
                true      @ SELECT try_strptime('2023-02-30 +0000', ['%Y-%m-%d %z', '%d %z']) IS NULL
                true      @ SELECT try_strptime('Apr 31 10:00:00 Asia/Tokyo 2023', '%b %d %H:%M:%S %Z %Y') IS NULL
                1         @ SELECT day(strptime('2024-02-29 23:00 -1100', ['%d %z', '%Y-%m-%d %H:%M %z']))
                true      @ SELECT strptime(said, '%Y-%m-%d %H:%M:%S %Z') = seen FROM t
                1969|31   @ SELECT year(n), day(last_day(n)) FROM (VALUES ('1969-12-31 23:59:59.999999999'::TIMESTAMP_NS)) v(n)
                0|3       @ SELECT date_diff('quarter', DATE '0002-10-01 (BC)', DATE '0002-11-01 (BC)'), datediff('quarter', day, '2027-10-01') FROM t
                true      @ SELECT 10::BIGNUM + 1.5::DOUBLE = 11.5
                true      @ SELECT (SELECT 10)::BIGNUM + 1.5::FLOAT::DOUBLE = 11.5
                1         @ SELECT count(*) FROM t a JOIN t b ON a.said::TIMESTAMPTZ = b.seen WHERE a.seen = '2027-01-05 06:30Z'
                0         @ SELECT count(*) FROM t WHERE TRY_CAST(day + 1000000000 AS TIMESTAMP) > TIMESTAMP '2020-01-01'
                3|e       @ SELECT length(strip_accents('é' || chr(0) || 'z')), strip_accents('é')
                10|4      @ SELECT uuid_extract_version('00000000-0000-a000-8000-000000000000'), uuid_extract_version(uuidv4())
                30|0      @ SELECT day(first({i: INTERVAL 30 DAY}).i), day(first({i: INTERVAL 1 MONTH}).i) FROM t
                true      @ SELECT {a: 2, b: 1} > ANY (SELECT {a: id, b: 9} FROM t)
                1         @ SELECT count(*) FROM t WHERE to_json(seen)::TIMESTAMPTZ = seen
                1         @ SELECT len(list_transform([1], v -> '<a href="/x">'))
                2         @ SELECT ({b: id, a: 2}::STRUCT(a INT, b INT)).a FROM t WHERE id >= ALL (SELECT id FROM t)
                4|1       @ SELECT ('[4]'::JSON)[0]::INTEGER, (MAP {'0': 1})['0']
                0         @ WITH u AS (FROM t a ASOF JOIN t b ON a.id >= b.id) SELECT (SELECT count(*) FROM t b WHERE b.id < t.id) FROM t
                """, (right, sql) -> assertRows(sql, right));
    }

    @Test
    void areRefusedWithTheWayRound() {
        forEachLine(
                """
                cast the text @ FROM t WHERE seen = said
                cast the text @ FROM t a JOIN t b ON a.seen = b.said
                cast the text @ FROM t WHERE said IN (seen, now())
                out of range  @ SELECT strptime('2023-02-30 UTC', '%Y-%m-%d %Z')
                to DOUBLE     @ SELECT 10::BIGNUM + 1.5::FLOAT
                to HUGEINT    @ SELECT sum(id::BIGNUM) OVER (ROWS 5 PRECEDING) FROM t
                use EXISTS    @ SELECT {b: 1, a: 5} > ANY (FROM (VALUES ({a: 1, b: 9}), ({a: 2, b: 0})))
                quantile_disc @ SELECT median(m)::VARCHAR FROM (VALUES ('infinity'::TIMESTAMP), ('2020-01-01')) r(m)
                a pointer     @ SELECT '{}'::JSON -> 'a"/b'
                a pointer     @ SELECT '{}'::JSON ->> 'a"/b'
                by its number @ SELECT regexp_extract('abc', '(x)', ['a'], 'k')
                on its tables @ WITH c AS (FROM t) FROM c AT (VERSION => 1)
                """,
                (wayRound, sql) -> assertThatThrownBy(() -> run(sql), "%s", sql).hasMessageContaining(wayRound));
    }

    @Test
    void aWriteMindsOnlyTheTextsThatItCasts() {
        run("CREATE TABLE w (s STRUCT(seen TIMESTAMPTZ, price DECIMAL(4, 2), said VARCHAR), j JSON)");
        run("INSERT INTO w SELECT {seen: seen, price: 1, said: said || ' 0.05e2'}, [NULL, '1']::JSON[] FROM t");
        assertRefused(INVALID, "+05:30", "INSERT INTO w (s) SELECT {seen: said, price: 1, said: said} FROM t");
        assertRows("SELECT minute(s.seen), j::VARCHAR FROM w", "30|[null,1]");
        run("INSERT INTO w (s) VALUES ({seen: now(), price: 1, said: 'see .05e3'})");
        assertRefused(INVALID, "DOUBLE first", "INSERT INTO w (s) VALUES ({price: '.05e2', said: 'see .05e3'})");
        assertRows(
                "SELECT s::STRUCT(price DECIMAL(9, 1), said TEXT)::JSON ->> 'said' FROM w WHERE j IS NULL",
                "see .05e3");
    }

    @Test
    void aQuotedFractionIsRoundedOnlyByACastOrAColumn() {
        run("CREATE TABLE w (quantity INTEGER, price DECIMAL(9, 2), code VARCHAR)");
        run("INSERT INTO w VALUES ('100.4', '9.994', '0.250')");
        run("DELETE FROM w WHERE code = 'é' OR price >= '9.994' OR quantity IN ('99.9', '7')");
        run("UPDATE w SET quantity = quantity * '0.25', price = '9.994' WHERE code = '0.250'");
        assertRows(
                "SELECT quantity * '2.5e-1', price, '1.5'::INTEGER, price BETWEEN '9.991' AND 10 FROM w",
                "6.25|9.99|2|false");
        assertRows("SELECT sum(quantity * '0.1') FROM w HAVING sum(quantity * '0.1') > 0", "2.5");
        run("CREATE VIEW v AS FROM w WHERE price < '9.994'");
        assertRows("SELECT price < '9.991', count(*) FROM v GROUP BY price < '9.991'", "true|1");
        assertRows("SELECT 1000000::BIGINT * quantity > '0.%s' FROM w".formatted("3".repeat(34)), "true");
        assertRows(
                "SELECT column_name, column_type FROM (DESCRIBE SELECT quantity * '0.25' FROM w)",
                "(quantity * '0.25')|DECIMAL(13,2)");
    }

    @Test
    void aDecimalOf38DigitsRoundsNoNeighbour() {
        run("CREATE TABLE w AS SELECT 19.99::DECIMAL(12, 2) AS p, 20::DECIMAL(38, 0) AS n");
        run("CREATE TABLE whole AS SELECT n FROM w");
        run("CREATE VIEW v AS SELECT coalesce(p, n) AS a, p::DECIMAL(38, 1) AS b FROM w");
        run("UPDATE w SET p = CASE WHEN p < 0 THEN n ELSE p END, n = 20.4");
        run("DELETE FROM w WHERE p IN (SELECT n FROM w)");
        forEachLine("""
                19.99|19.99 @ SELECT least(p, n), [p, n][1] FROM w
                20.99|19.99 @ SELECT ifnull(p + 1, n), lag(n, 1, p) OVER () FROM w
                false|false @ SELECT p BETWEEN n AND 99, n IN (20.4, 1.5) FROM w
                false|false @ SELECT n IN (SELECT p FROM w), p >= ANY (SELECT n FROM w) FROM w
                19.99|20.0  @ FROM v
                19.99       @ SELECT least(a, b) FROM v
                17.991      @ SELECT CASE WHEN count(*) > 1 THEN sum(p) ELSE sum(p) * 0.9 END FROM w
                19.99       @ SELECT coalesce(p, n) FROM w GROUP BY COALESCE(w.p,n)
                19.99       @ SELECT "COALESCE(p, n)" FROM (SELECT coalesce(p, n) FROM w)
                1|39.99     @ SELECT min(k), sum(n) FROM (SELECT 1 AS k, w.n FROM w UNION SELECT DISTINCT 2, p FROM w)
                false|false @ SELECT n = ANY ([20.4]), n IN [20.4] FROM w
                39.99       @ WITH a AS (SELECT sum(n) AS s FROM w) SELECT sum(s) FROM (FROM a UNION ALL SELECT p FROM w)
                01|39.99    @ SELECT min(k), sum(p) FROM (SELECT *, '01' AS k FROM (SELECT n, p FROM w) UNION SELECT NULL, n, '02' FROM w)
                01|39.99    @ SELECT min(k), sum(p) FROM (SELECT p, '01' AS k FROM w UNION BY NAME SELECT '02' AS k, n AS p FROM w)
                19.99       @ SELECT p AS n FROM w EXCEPT SELECT * FROM whole EXCEPT SELECT * FROM whole
                true        @ SELECT (1, p) IS DISTINCT FROM (1, n) FROM w
                0.01|19.99  @ SELECT coalesce(p, n, '0') - 19.98, list_append([n], p)[2] FROM w
                0           @ SELECT max(b) FROM (SELECT count(*) AS a, a // 3 AS b FROM w UNION SELECT p, 0 FROM w UNION SELECT n, 0 FROM w)
                1.5         @ SELECT sum(a) FROM (VALUES (0.5), (1::DECIMAL(38, 0))) r(a)
                20.0|20     @ SELECT p::DECIMAL(38, 1) AS a, cast_to_type(p, n) FROM w WHERE a > 0 GROUP BY ALL
                """, (right, sql) -> assertRows(sql, right));
        assertThatThrownBy(() -> run("SELECT coalesce({a: p}, {a: n}) FROM w"))
                .hasMessageContaining("cast both to one type");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            cast both @ SELECT sum(id * 0.5) FROM t UNION ALL SELECT 0.25 ORDER BY sum(id * 0.5)
            cast both @ UNPIVOT (SELECT sum(id * 0.5) a, sum(id * 1.5) b, sum(id * 0.25) c FROM t) ON a, b, c
            cast both @ SELECT {n: 1::DECIMAL(38, 0)} IS DISTINCT FROM {n: 0.5}
            Overflow  @ SELECT v * v FROM (SELECT coalesce(sum(id * 200.0), 1::DECIMAL(38, 18)) AS v FROM t)
            """)
    void wideDecimalsStillFail(String symptom, String sql) {
        KnownBug.stillFails(symptom, () -> run(sql));
    }

    private static void forEachLine(String cases, BiConsumer<String, String> check) {
        assertAll(
                cases.lines().map(line -> line.split(" +@ ", 2)).map(parts -> () -> check.accept(parts[0], parts[1])));
    }
}
