package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults of DuckDB's joins, sets, windows, quantiles and collations, and the ordinary queries beside each. */
class FaultyOperatorsIT extends SqlTest {
    private static final String NUMBERS =
            "CREATE TABLE u AS SELECT range AS i, range * 10 AS j, range * 100 AS k FROM range(6)";
    private static final String VALUES = """
            CREATE TABLE t AS SELECT id, x::DOUBLE AS x, {x: x::DOUBLE} AS s, moment::TIMESTAMP AS moment, name FROM (VALUES
                (1, '0', '-infinity', 'é' || chr(0) || 'z'), (2, '-0', 'infinity', 'José'), (3, '7', '2020-01-01', 'Jose'),
                (4, '7', '2020-01-03', 'a' || chr(0))) r(id, x, moment, name)""";

    /** Each with a condition that means the same and has no subquery. */
    private static final Map<String, String> CONDITIONS = Map.of(
            "(SELECT 3) = a.i", "3 = a.i",
            "((a.i = b.i) AND (b.j < (SELECT max(j) FROM u)))", "a.i = b.i AND b.j < 50",
            "a.i = b.i AND b.i NOT IN (SELECT i FROM u WHERE i < 3)", "a.i = b.i AND b.i >= 3",
            "EXISTS (FROM u x WHERE x.i = b.i + 2) AND a.i = b.i IS NOT FALSE", "a.i = b.i AND b.i < 4");

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            FROM u a LEFT JOIN u b ON %s JOIN u c ON a.i < c.i
            SELECT a.k, b.j, c.k FROM u a RIGHT JOIN u b ON %s LEFT JOIN u c ON b.i < c.i WHERE b.j > 0
            SELECT a.k, b.j FROM (u a FULL JOIN u b ON %s) SEMI JOIN u c ON a.i + 1 = c.i OR a.j > c.k + 30
            SELECT a.k, b.j, c.k FROM u c LEFT JOIN (u a LEFT JOIN u b ON %s) ON a.i <> c.i
            SELECT a.k, c.k FROM u a ANTI JOIN u b ON %s CROSS JOIN u d FULL JOIN u c ON a.i BETWEEN c.i AND c.j
            FROM u a LEFT JOIN u b ON %1$s LEFT JOIN u c ON c.i = a.i AND c.i < (SELECT 4) LEFT JOIN u d ON d.i > c.i
            SELECT a.k, b.j, c.k FROM u a LEFT JOIN u b ON %s JOIN u c ON a.i = c.i WHERE a.i > 1
            SELECT i, (SELECT sum(b.j + c.k) FROM u a LEFT JOIN u b ON %s JOIN u c ON a.i < c.i WHERE c.i > o.i) AS s FROM u o
            WITH m AS MATERIALIZED (SELECT a.k, b.j FROM u a LEFT JOIN u b ON %s JOIN u c ON a.i < c.i) FROM m UNION ALL FROM m
            """)
    void aSubqueryInAnOuterJoinShiftsNoColumn(String query) {
        both(NUMBERS);
        CONDITIONS.forEach((condition, equivalent) -> {
            List<String> expected = plain.rows(query.formatted(equivalent).replace("(SELECT 4)", "4"));
            assertRows(query.formatted(condition), expected.toArray(String[]::new));
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            0     @ SELECT count(*) FROM (SELECT x FROM t WHERE id = 1 EXCEPT SELECT x FROM t WHERE id = 2) WHERE 1 / x > 0
            0     @ SELECT count(*) FROM (SELECT s.x FROM t WHERE id = 1 EXCEPT SELECT s.x FROM t WHERE id = 2) WHERE 1 / x > 0
            0     @ SELECT count(*) FROM (SELECT s FROM t WHERE id = 1 EXCEPT SELECT s FROM t WHERE id = 2) WHERE 1 / s.x > 0
            0     @ SELECT count(*) FROM (SELECT x, count(*) AS n FROM (VALUES (0e0), ('-0'::DOUBLE)) v(x) GROUP BY x) WHERE 1 / x > 0 AND n = 1
            0     @ SELECT count(*) FROM (SELECT 0e0 AS x EXCEPT ALL SELECT '-0'::DOUBLE) JOIN range(1) ON x::VARCHAR = '0.0'
            1     @ SELECT count(*) FROM (SELECT x FROM t WHERE id = 1 INTERSECT SELECT x FROM t WHERE id = 2) WHERE NOT signbit(x)
            0     @ SELECT count(*) FROM (SELECT to_months(id) AS d FROM t WHERE id = 1 EXCEPT SELECT to_days(30 * id) FROM t) WHERE month(d) = 1
            0     @ SELECT count(*) FROM (SELECT x, count(*) AS n FROM t GROUP BY x HAVING 1 / x > 0) WHERE n = 1
            2     @ SELECT n FROM (SELECT id, x, count(*) OVER (PARTITION BY x) AS n FROM t) WHERE signbit(x)
            0     @ WITH w AS (SELECT x FROM t WHERE id = 1 EXCEPT SELECT x FROM t WHERE id = 2) SELECT count(*) FROM w WHERE 1 / x > 0
            0     @ SELECT count(*) FROM (SELECT 1 / x AS r FROM (SELECT x FROM t WHERE id = 1 EXCEPT SELECT x FROM t WHERE id = 2)) WHERE r > 0
            2     @ WITH w AS (SELECT id, x, count(*) OVER (PARTITION BY x) AS n FROM t) SELECT n FROM t JOIN w USING (id) WHERE signbit(w.x / 2) AND t.x = 0
            2     @ SELECT n FROM (SELECT x, 0 AS n FROM t UNION ALL SELECT x, count(*) OVER (PARTITION BY x) FROM t) WHERE signbit(x) AND n > 0
            2|2   @ SELECT day(median(moment)), day(percentile_cont(0.5) WITHIN GROUP (ORDER BY moment)) FROM t WHERE id > 2
            3     @ SELECT day(moment.median()) FROM t WHERE id > 1
            2|2|2 @ SELECT id.quantile_cont(0.5)::INT, list_median([1, 2, 3])::INT, max(m)::INT FROM (SELECT id, median(id) OVER () m FROM t WHERE id < 4)
            2|3   @ SELECT (median(COLUMNS('id|x')) - 0.5)::INT FROM t
            2     @ SELECT count(*) FROM t WHERE id > 1 AND name COLLATE NOACCENT.NOCASE = 'jose'
            2     @ SELECT count(*) FROM t WHERE id > 1 AND name IN ('Jose' COLLATE NOACCENT, 'b')
            2     @ SELECT max(n) FROM (SELECT name COLLATE NOACCENT, count(*) AS n FROM t WHERE id > 1 GROUP BY name COLLATE NOACCENT)
            2     @ SELECT max(n) FROM (SELECT name COLLATE NOACCENT, count(*) AS n FROM t WHERE id > 1 GROUP BY 1 ORDER BY name COLLATE NOACCENT LIMIT 1)
            2     @ SELECT count(*) FROM t WHERE id > 1 GROUP BY t.name COLLATE NOACCENT ORDER BY name COLLATE NOACCENT LIMIT 1
            Jose  @ SELECT name AS n FROM t WHERE id = 3 UNION SELECT 'Ö' ORDER BY n COLLATE NOACCENT LIMIT 1
            55    @ SELECT sum(c.i) FROM range(6) b(i) LEFT JOIN range(6) a(i) ON (SELECT 3::BIGINT) = a.i JOIN range(6) c(i) ON b.i < c.i HAVING sum(a.i) = 45
            3     @ SELECT length(nfc_normalize(name)) FROM t WHERE id = 1
            [2,1] @ SELECT json_group_array(id) OVER (ORDER BY id DESC)::VARCHAR FROM t WHERE id < 3 QUALIFY id = 1
            [2,1] @ SELECT DISTINCT to_json(list(id ORDER BY id DESC) OVER ())::VARCHAR FROM t WHERE id < 3
            4     @ SELECT rank(ORDER BY id) OVER (ORDER BY id) FROM t QUALIFY id = 4
            """)
    void isAnsweredRightly(String right, String sql) {
        run(VALUES);
        assertRows(sql, right);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            quantile_disc @ SELECT median(moment) FROM t WHERE id < 3
            quantile_disc @ SELECT moment.median() FROM t WHERE id < 3
            quantile_disc @ SELECT quantile_cont(moment::DATE, [0.5]) OVER () FROM t WHERE id < 3
            quantile_disc @ SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY moment::TIMESTAMPTZ) FROM t WHERE id < 3
            quantile_disc @ SELECT list_median(list(moment)) FROM t WHERE id < 3
            quantile_disc @ SELECT median((SELECT moment FROM t WHERE t.id = o.id)) FROM t o WHERE id < 3
            strip_accents @ SELECT name COLLATE NOACCENT = 'e' FROM t
            strip_accents @ FROM t WHERE name = 'é' COLLATE NFC
            with a join   @ SELECT rank(ORDER BY id) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING) FROM t
            with a join   @ SELECT percent_rank(ORDER BY id) OVER w FROM t WINDOW w AS (ORDER BY id RANGE BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING)
            inside OVER   @ SELECT json_group_array(id ORDER BY id DESC) OVER () FROM t
            inside OVER   @ SELECT json_group_object(id, id ORDER BY id DESC) OVER () FROM t
            in a subquery @ FROM t a, t b USING SAMPLE 2
            before that   @ WITH RECURSIVE o(i) AS (SELECT 1 UNION ALL SELECT i + (WITH RECURSIVE r(m) AS (SELECT 1 UNION ALL SELECT m + (SELECT count(*) FROM recurring.r)::INT FROM r WHERE m < 3) SELECT sum(m)::INT FROM r) FROM o WHERE i < 9) FROM o
            the constant  @ FROM t WHERE id::UHUGEINT + 1 < 200000000000000000000000000000000000002
            into FROM     @ FROM t a LEFT JOIN t b ON a.id = (SELECT 3) JOIN t c ON a.id < c.id WHERE signbit(a.id * '-0.0'::DOUBLE)
            """)
    void isRefusedWithTheWayRound(String wayRound, String sql) {
        run(VALUES);
        assertThatThrownBy(() -> run(sql)).hasMessageContaining(wayRound);
    }

    /** Without pushdown, a list of tables beside IN is a cross product. None of these filters can tell equal keys apart too early. */
    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            SELECT x FROM %s GROUP BY x HAVING sum(x) / count(*) > 1
            FROM (SELECT x, sum(id) AS total FROM %s GROUP BY x) WHERE total / x > 1
            WITH w AS (SELECT x, sum(id) / x AS share FROM %s GROUP BY x) FROM w WHERE share > 1 AND x / 2 > 1
            FROM (SELECT x, id, count(*) OVER (PARTITION BY x) FROM %s) WHERE id / x > 1
            FROM (SELECT x AS key FROM %s GROUP BY x), t WHERE key = x AND 1 / x > 0
            SELECT x FROM %s AND EXISTS (FROM u WHERE u.i > 1 / t.x)
            """)
    void anOrdinaryFilterOverGroupsOfDoublesKeepsItsJoins(String query) {
        run(VALUES);
        run(NUMBERS);
        assertThat(rows("EXPLAIN " + query.formatted("t, u WHERE id = i AND j IN (SELECT j FROM u)")))
                .anyMatch(line -> line.matches("(?is).*hash.join.*"))
                .noneMatch(line -> line.matches("(?is).*cross.product.*"));
    }

    @Test
    void guardingAQuantileDoesNotRepeatItsSubquery() {
        run(NUMBERS);
        String median = "SELECT %s((SELECT max(j) FROM u WHERE u.i = o.i)) FROM u o";
        assertRows(median.formatted("median"), "25");
        // The guard of the result repeats the call. That of the values must not multiply those copies.
        assertThat(String.join("", rows("EXPLAIN " + median.formatted("median")))
                        .length())
                .isLessThan(16
                        * String.join("", rows("EXPLAIN " + median.formatted("avg")))
                                .length());
    }

    /** An even sample of 20 has no row of the last 60% once in 90 million times. DuckDB's own has none of the last 90%. */
    @Test
    void aSmallSampleIsDrawnFromAllRows() {
        run("CREATE TABLE big AS SELECT range AS id FROM range(1000000)");
        for (String from : List.of(
                "big WHERE big.id >= 0 USING SAMPLE 20",
                "app.big AS b TABLESAMPLE reservoir(20 ROWS) JOIN range(1) ON b.id >= 0",
                "b: big USING SAMPLE 20 ROWS",
                "big TABLESAMPLE 50 PERCENT (bernoulli) USING SAMPLE 20",
                "((SELECT id + 0 FROM big)) b(id) TABLESAMPLE 20 ROWS",
                "b: (FROM big) USING SAMPLE 20",
                "range(1000000) r(id) USING SAMPLE 20 (reservoir, 7)")) {
            assertThat(rows("SELECT count(DISTINCT id), max(id) > 400000 FROM " + from))
                    .as(from)
                    .containsExactly("20|true");
        }
        String seeded = "FROM range(1000000) USING SAMPLE reservoir(5 ROWS) REPEATABLE (%d) ORDER BY 1";
        assertThat(rows(seeded.formatted(1)))
                .isEqualTo(rows(seeded.formatted(1)))
                .isNotEqualTo(rows(seeded.formatted(2)));
        assertRows("FROM (VALUES (1), (1)) v(n) USING SAMPLE 1", "1");
        assertRows(
                "SELECT reservoir_quantile(id, 0.5), reservoir_quantile(id, [0.25], 10)[1], id.reservoir_quantile(0.75, 10) FROM big",
                "499999|249999|749999");
    }

    @Test
    void aTextWithANulIsNotCutWhereItsCollationIsNotWritten() {
        run(VALUES);
        assertCases("""
                !in the comparison @ SELECT count(*) FROM t, (SELECT 'e' COLLATE NOACCENT AS e) WHERE name = e
                !in the comparison @ SELECT count(*) FROM t WHERE name IN (SELECT 'e' COLLATE NFC)
                !strip_accents     @ FROM t ORDER BY name COLLATE NOACCENT
                !strip_accents     @ SELECT DISTINCT name AS n FROM t ORDER BY n COLLATE NOACCENT
                !strip_accents     @ SELECT 'a' AS n UNION SELECT name FROM t ORDER BY n COLLATE NFC
                !in a subquery     @ FROM t UNION FROM t ORDER BY name COLLATE NOACCENT
                2                  @ SELECT id FROM t WHERE id IN (2, 3) ORDER BY name COLLATE NOACCENT, id LIMIT 1
                José               @ SELECT name FROM t WHERE id = 2 GROUP BY name ORDER BY name COLLATE NOACCENT
                2                  @ SELECT count(*) FROM (SELECT name COLLATE NOACCENT AS n FROM t WHERE id IN (2, 3)) WHERE n = 'Jose'
                """);
    }

    /** Once one of these fails, DuckDB is cured, and our mend or refusal of that form can go. */
    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            CONSTANT_VECTOR @ SELECT DISTINCT vector_type(coalesce(pi(), pi())) FROM range(3)
            20|45|55 @ SELECT sum(b.i)::INT, sum(a.i)::INT, sum(c.i)::INT FROM u b LEFT JOIN u a ON (SELECT 3::BIGINT) = a.i JOIN u c ON b.i < c.i
            3       @ SELECT max(r) FROM (SELECT rank(ORDER BY i) OVER (ORDER BY i ROWS BETWEEN UNBOUNDED PRECEDING AND 4 PRECEDING) r FROM u)
            [1,0]   @ SELECT DISTINCT json_group_array(i ORDER BY i DESC) OVER ()::VARCHAR FROM range(2) r(i)
            0       @ SELECT count(*) FROM (SELECT 0e0 AS x EXCEPT SELECT '-0'::DOUBLE) WHERE 1 / x > 0
            true    @ SELECT max(range) > 400000 FROM range(1000000) USING SAMPLE 20
            7       @ WITH RECURSIVE o(i, s) AS (SELECT 1, 0 UNION ALL SELECT i + 1, (WITH RECURSIVE r(m) AS (SELECT 1 UNION ALL SELECT m + (SELECT count(*) FROM recurring.r)::INT FROM r WHERE m < 3) SELECT sum(m)::INT FROM r) FROM o WHERE i < 4) SELECT max(s) FROM o
            true    @ SELECT x + 1 = 200000000000000000000000000000000000002 FROM (VALUES (200000000000000000000000000000000000001::UHUGEINT)) v(x)
            false   @ SELECT isfinite(median(m)) FROM (VALUES ('infinity'::TIMESTAMP), ('-infinity')) r(m)
            false   @ SELECT ('é' || chr(0) || 'z') COLLATE NOACCENT = 'e'
            3       @ SELECT length(nfc_normalize('é' || chr(0) || 'z'))
            """)
    void plainDuckDbIsStillWrong(String right, String sql) {
        plain.run(NUMBERS);
        if (sql.contains("vector_type")) {
            plain.run("SET disabled_optimizers = 'expression_rewriter'");
        }
        assertThat(plain.rows(sql)).hasSize(1).doesNotContain(right);
    }

    @Test
    void aColumnWithItsSchemaDoesNotPassOverASnapshot() {
        run("CREATE TABLE users AS SELECT 1 AS id");
        run("INSERT INTO users VALUES (2)");

        assertCases("""
                !use an alias @ FROM app.users WHERE id NOT IN (SELECT app.users.id FROM app.users AT (VERSION => 1))
                2             @ SELECT app.users.id FROM app.users WHERE id NOT IN (SELECT users.id FROM app.users AT (VERSION => 1))""");
    }

    @Test
    void aFieldBesideAListCanBeComparedWithANullConstant() {
        run("CREATE TABLE visits (context STRUCT(tags TEXT[], seats INT))");
        run("INSERT INTO visits VALUES ({tags: NULL, seats: 1}), (NULL), ({tags: NULL, seats: 3})");
        run("ALTER TABLE visits ADD COLUMN seats INT");

        assertRows("SELECT count(*) FROM visits WHERE context.seats IS DISTINCT FROM seats", "2");
        assertRows(
                "SELECT count(*) FROM (SELECT context.seats AS n FROM visits) WHERE n IS NOT DISTINCT FROM NULL", "1");
        assertRows("SELECT count(*) FROM visits WHERE context.seats IS DISTINCT FROM NULL::INT", "2");
    }

    @Test
    void noRareFormOfAQuantileSpoilsLongDecimals() {
        assertCases("""
                !DECIMAL(38, n) @ SELECT list_aggregate([1234567890123456.77, 1234567890123456.79], 'median')
                !DECIMAL(38, n) @ SELECT mad(x) FROM (VALUES (1234567890123456.71), (1234567890123456.79)) v(x)
                true|true       @ SELECT list_aggregate([1.5, 2.5], 'median') = 2, mad(x) = 0.5 FROM (VALUES (1.5), (2.5)) v(x)""");
    }

    @Test
    void twoRareFormsAreRefusedHoweverTheyAreSpelled() {
        assertCases("""
                !UHUGEINT   @ FROM (SELECT range::UHUGEINT AS n FROM range(2)) WHERE n + 1 < ~0::UHUGEINT
                !count(t.*) @ SELECT count(b.*) FROM (SELECT 1 AS n) a LEFT JOIN (SELECT NULL AS m) b ON n = 1""");
    }

    @Test
    void aLongFractionInJsonKeepsItsDigits() {
        KnownBug.stillFails(
                "0.12345678901234568",
                () -> assertThat(rows("SELECT '{\"n\": 0.12345678901234567891}' ->> 'n'"))
                        .containsExactly("0.12345678901234567891"));
    }

    @Test
    void aDeleteTakesThousandsOfIds() {
        run("CREATE TABLE many AS SELECT range AS id FROM range(30000)");
        String ids = IntStream.range(0, 10_000).mapToObj(n -> "" + 3 * n).collect(Collectors.joining(","));

        assertThat(run("DELETE FROM many WHERE id IN (%s)".formatted(ids)).rows())
                .isEqualTo(10_000);
        assertRows("SELECT count(*) FROM many", "20000");
    }
}
