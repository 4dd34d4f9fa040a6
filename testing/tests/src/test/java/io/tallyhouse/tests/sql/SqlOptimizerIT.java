package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.tallyhouse.model.KnownBug;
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

    /** No setting cures these, but for passes that SQL is unusable without. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true | SELECT count(*) < 3500 FROM range(10000) WHERE random() < 0.5 AND random() < 0.5
            1    | SELECT count(*) FROM (SELECT n % 2 AS odd FROM range(9) AS t(n) GROUP BY 1, odd HAVING odd = 1)
            2    | WITH c AS (SELECT 1) (WITH c AS (SELECT 2) FROM c)
            1    | SELECT count(*) FROM (VALUES ('a view'), ('cart')) AS t(s) WHERE regexp_matches(s, '(?:)view')
            """)
    void duckDbIsStillWrong(String right, String sql) {
        KnownBug.stillFails("to contain exactly in any order", () -> assertRows(sql, right));
    }

    private void createEvents() {
        run("CREATE TABLE events PARTITIONED BY (month(happened)) AS " + RandomQueries.EVENTS);
        plain.run("CREATE TABLE events AS " + RandomQueries.EVENTS);
        both("CREATE TABLE users AS " + RandomQueries.USERS);
    }
}
