package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stock DuckDB shares its optimizer's faults with us, so here the oracle runs without one. */
class SqlOptimizerIT extends SqlTest {
    private static final String SPANS = """
            WITH a AS (SELECT n, n % 4 AS low, n % 9 AS high FROM range(1300) AS t(n)),
                b AS (SELECT n, n % 5 AS low, n % 8 AS high FROM range(1300) AS t(n))
            SELECT count(*) FROM a ? JOIN b ON a.low < b.low AND a.high > b.high AND a.n % 7 <> b.n % 7 AND (a.n + b.n) % 3 = 0
            """;

    @BeforeEach
    void turnOffTheOraclesOptimizer() {
        plain.run("PRAGMA disable_optimizer");
    }

    /** For a longer search, set {@code -Dqueries.seed} and {@code -Dqueries.count}. */
    @Test
    void generatedQueriesGiveTheUnoptimizedAnswers() {
        createEvents();
        RandomQueries queries = new RandomQueries(Long.getLong("queries.seed", 1));

        assertAll(Stream.generate(queries::next)
                .limit(Long.getLong("queries.count", 150))
                .map(sql -> () -> assertSameAsPlain(sql)));
    }

    /** If the second assertion fails after an upgrade, that fault is cured, and its workaround may go. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            aggregate_function_rewriter | SELECT list(s ORDER BY s COLLATE C) FROM (SELECT unnest(['x', 'Y', 'X']) COLLATE NOCASE AS s)
            common_subexpressions | SELECT day + coalesce(s, {i: INTERVAL 1 MONTH}).i, day + coalesce(s, {i: INTERVAL 30 DAY}).i FROM (SELECT day, CASE WHEN id = 0 THEN {i: INTERVAL 1 DAY} END AS s FROM events)
            deliminator | SELECT account FROM users WHERE (2 IN ((SELECT min(2) WHERE account > 5), 2)) = true
            filter_pullup | SELECT count(*) > 1300 FROM (FROM range(3000) WHERE random() < 0.5 INTERSECT ALL FROM range(3000))
            statistics_propagation | SELECT count(*) FROM events WHERE kind ILIKE 'sİgnup'
            top_n_window_elimination | SELECT user_id, id, n FROM events JOIN (SELECT account, row_number() OVER (ORDER BY account) AS n FROM users) ON user_id = account QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY id) = 1
            hours of a date | SELECT count(*) FROM events WHERE date_trunc('hour', day) = TIMESTAMP '2027-01-05'
            minutes of a date | SELECT count(*) FROM events WHERE datetrunc('minute', day) <= TIMESTAMP '2027-01-05'
            """)
    void isRightWhereStockDuckDbIsWrong(String fault, String sql) {
        createEvents();
        run("CREATE VIEW stored AS " + sql);
        plain.run("CREATE VIEW stored AS " + sql);
        assertSameAsPlain(sql);
        assertSameAsPlain("FROM stored");

        List<String> right = plain.rows(sql).stream().sorted().toList();
        plain.run("PRAGMA enable_optimizer");
        assertThat(plain.rows(sql).stream().sorted().toList()).as(fault).isNotEqualTo(right);
    }

    /** The fault was a race between threads. */
    @Test
    void aJoinDoesNotReachUnderALimit() {
        createEvents();
        String latest =
                "SELECT id FROM (FROM events ORDER BY id DESC LIMIT 100) JOIN users ON user_id = account WHERE plan = 'team'";
        for (int round = 0; round < 30; round++) {
            assertSameAsPlain(latest);
        }

        both("DELETE FROM events WHERE id IN (%s)".formatted(latest));
        assertSameAsPlain("SELECT id FROM events");
    }

    @Test
    void aWindowCountsTheSampleThatItsQueryReturns() {
        createEvents();

        assertRows("""
                SELECT kind FROM (SELECT kind, count(*) OVER (PARTITION BY kind) AS n FROM events WHERE random() < 0.5)
                GROUP BY kind HAVING count(*) <> max(n)""");
    }

    @Test
    void anAsOfJoinMatchesNullKeysAndNeverLosesTheRightSidesRows() {
        run("CREATE TABLE t AS SELECT n, nullif(n % 3, 0) AS k FROM range(600) AS t(n)");
        String join = "SELECT count(b.n) FROM t a ASOF %s JOIN t b ON a.k IS NOT DISTINCT FROM b.k AND a.n > b.n";

        assertRows(join.formatted("LEFT"), "597");
        assertRefused(UNSUPPORTED, "ASOF LEFT JOIN", join.formatted("RIGHT"));
        assertRefused(UNSUPPORTED, "ASOF LEFT JOIN", join.formatted("FULL OUTER"));
    }

    @Test
    void aRangeJoinFindsEveryRowThatHasAMatch() {
        long matched = Long.parseLong(plain.rows(SPANS.replace("?", "INNER").replace("*", "DISTINCT a.n"))
                .getFirst());

        assertRows(SPANS.replace("?", "SEMI"), Long.toString(matched));
        assertRows(SPANS.replace("?", "ANTI"), Long.toString(1300 - matched));
        assertRows(SPANS.replace("?", "LEFT") + "WHERE b.low IS NULL", Long.toString(1300 - matched));
    }

    @Test
    void aFilterOnAnInnerStructTestsItsOwnField() {
        createEvents();

        assertSameAsPlain("SELECT id, context.page FROM events WHERE id > 0 AND context.page.tags IS NOT NULL");
    }

    /** As above, a failure of the last assertion means that a workaround may go. Each range is over ten deviations wide. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            true # SELECT count(*) BETWEEN 2000 AND 3000 FROM t WHERE random() < 0.5 AND random() < 0.5
            true # SELECT count(*) BETWEEN 600 AND 1200 FROM (FROM t WHERE random() < 0.3) WHERE RANDOM() > 0.7
            true # SELECT count_if(random() < 0.5 OR random() < 0.5) BETWEEN 7000 AND 8000 FROM t
            true # SELECT count(*) BETWEEN 2000 AND 3000 FROM t a JOIN t b ON a.n = b.n AND random() < 0.5 AND random() < 0.5
            true # SELECT count(*) BETWEEN 2000 AND 3000 FROM t WHERE hash(uuid()) % 2 = 0 AND hash(uuid()) % 2 = 1
            true # SELECT count(*) BETWEEN 2000 AND 3000 FROM t WHERE 'é' <> s AND (n % 2)::DOUBLE = (floor(random() * 2)) AND (n % 2)::DOUBLE = 0
            1    # SELECT n % 2 AS odd FROM t GROUP BY 1, odd HAVING odd = 1
            3    # SELECT sum(next) FROM (SELECT 'é', n % 2 AS Odd, odd + 1 AS next FROM t GROUP BY (2), 1, "ODD")
            1    # SELECT count(*) FROM (SELECT *, n % 2 AS odd FROM t GROUP BY (1, 2, 3), odd HAVING odd + n = 0)
            2    # WITH c AS (SELECT 1) (WITH c AS (SELECT 2) FROM c)
            7    # WITH c AS MATERIALIZED (SELECT 7 AS n) ((WITH t AS (FROM c) SELECT n FROM t)) ORDER BY n LIMIT 1
            5000 # SELECT count(*) FROM t WHERE regexp_matches(s, '(?:)view')
            5000 # SELECT count(*) FROM t WHERE s.regexp_matches('a v' || '(?:)', 's')
            5000 # SELECT count(*) FROM t WHERE regexp_matches(s, '(?i:)vie')
            """)
    void isRightWhereNoSettingCuresDuckDb(String right, String sql) {
        both("CREATE TABLE t AS SELECT n, ['a view', 'cart'][n % 2 + 1] AS s FROM range(10000) AS r(n)");

        assertRows(sql, right);
        plain.run("PRAGMA enable_optimizer");
        assertThat(plain.rows(sql)).isNotEqualTo(List.of(right));
    }

    @Test
    void aDeleteAndAViewAreRightInThoseFormsToo() {
        run("CREATE TABLE t AS SELECT n, 'a ' || n AS s FROM range(10000) AS r(n)");
        run("CREATE VIEW ones AS SELECT n % 2 AS odd FROM t GROUP BY 1, odd HAVING odd = 1");
        run("DELETE FROM t WHERE n IN (FROM ones) OR regexp_matches(s, '(?:)9999')");
        run("DELETE FROM t WHERE n IN (WITH c AS (SELECT 0) (WITH c AS (SELECT 2) FROM c))");
        assertRows("SELECT n FROM t WHERE n NOT BETWEEN 4 AND 9998", "0", "3");

        run("DELETE FROM t WHERE random() < 0.5 AND random() < 0.5");
        assertRows("SELECT count(*) BETWEEN 7000 AND 8000 FROM t", "true");
    }

    @Test
    void groupingSetsThatSpellOneGroupInTwoWaysAreRefused() {
        for (String sets : List.of("GROUPING SETS ((1), (odd))", "GROUPING SETS ((n % 2), (odd))", "ROLLUP (1), odd")) {
            assertRefused(UNSUPPORTED, "only its alias", "SELECT n % 2 AS odd FROM range(9) AS t(n) GROUP BY " + sets);
        }
    }

    @Test
    void theNeighboursOfThoseFormsKeepTheirAnswersAndNames() {
        both("CREATE TABLE t AS SELECT n, ['a|b', 'view', '(?:)', NULL][n % 4 + 1] AS s FROM range(9) AS r(n)");

        assertAll("""
                SELECT n % 2 AS n, count(*) FROM t GROUP BY 1, n
                SELECT n % 2 AS n, count(*) FROM t GROUP BY ROLLUP (n % 2, n)
                SELECT n % 2 AS odd, s AS text, count(*) FROM t GROUP BY 1, text
                SELECT n % 2 AS odd, s AS text, count(*) FROM t GROUP BY GROUPING SETS (1), text
                SELECT n % 2 AS odd, s AS text, count(*) FROM t GROUP BY GROUPING SETS ((1, text), (1), (text))
                WITH a AS (SELECT 1) (WITH b AS (SELECT 2) FROM b) UNION ALL FROM a
                SELECT regexp_matches(s, '(?:)', 'l'), regexp_matches(s, '(?i)VIEW|x'), regexp_matches('b', s) FROM t
                SELECT regexp_matches(s, '\\Q(?:'), regexp_matches(s, NULL), regexp_matches(s, '^v', 'i') FROM t
                SELECT n FROM t WHERE NOT floor(random()) = n AND random() NOT BETWEEN 2 AND 3 AND floor(random()) = 0 IS TRUE
                SELECT column_name, column_type FROM (DESCRIBE SELECT random(), uuid(), regexp_matches(s, 'a') FROM t)
                """.lines().map(sql -> () -> assertSameAsPlain(sql)));
        assertRefused(INVALID, "repetition", "FROM t WHERE regexp_matches(s, '*(?:a)')");
    }

    @Test
    void unusualSpacesStayInStringsAndNames() {
        String text = "a\u00a0b\u2003c\u3000d\ufeffe";
        run("CREATE TABLE t (s VARCHAR)");
        List<String> misleading = List.of("e'\\''", "1 /* ' */", "$$$5'$$", "$a$a$'$a$", "1 AS a$b$, '$b$'");

        for (String before : misleading) {
            run("INSERT INTO t SELECT\u00a0s FROM (SELECT %s, '%s' AS s)".formatted(before, text));
            assertRows(
                    "SELECT column_name FROM (DESCRIBE SELECT %s, true AS \"%s\") WHERE column_type = 'BOOLEAN'"
                            .formatted(before, text),
                    text);
        }
        assertRows("SELECT DISTINCT s FROM t", text);
        for (String sql : List.of("SELECT $$$5%s$$[3:]", "SELECT e'\\''[2:] || '%s'")) {
            assertRows(sql.formatted(text), text);
            assertThat(plain.rows(sql.formatted(text)))
                    .as("stock DuckDB is still wrong")
                    .doesNotContain(text);
        }
        run("CREATE VIEW \"%s\" AS SELECT e'\\'%1$s' AS s".formatted(text));
        assertRows("SELECT e'\\'' || s FROM \"%s\"".formatted(text), "''" + text);
    }

    private void createEvents() {
        run("CREATE TABLE events PARTITIONED BY (month(happened)) AS " + RandomQueries.EVENTS);
        plain.run("CREATE TABLE events AS " + RandomQueries.EVENTS);
        both("CREATE TABLE users AS " + RandomQueries.USERS);
    }
}
