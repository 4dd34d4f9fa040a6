package io.tallyhouse.tests.sql;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/** Draws analytics queries from a grammar. Each has one right answer: orders are total, and no float is summed. */
final class RandomQueries {
    /** A few users have most events, some have no account, and every column but the id has NULLs. */
    static final String EVENTS = """
            SELECT n AS id, nullif((hash(4 * n + 1) % 8) * (hash(4 * n + 2) % 8), 9)::INTEGER AS user_id,
                ['view', 'view', 'View', 'signup', 'purchase', NULL][1 + (hash(4 * n + 3) % 6)::INTEGER] AS kind,
                CASE WHEN n % 23 > 0 THEN TIMESTAMPTZ '2026-12-20' + to_minutes(n * 90) END AS happened,
                happened::DATE AS day,
                CASE WHEN n % 5 > 0 THEN ((hash(4 * n + 4) % 4000)::INTEGER / 100 - 5)::DECIMAL(9, 2) END AS amount,
                json_object('plan', ['free', 'pro', NULL][1 + n % 3], 'items', [n % 4, n % 7]) AS properties,
                {bot: n % 9 = 0, page: {tags: CASE WHEN n % 2 = 0 THEN [n % 3] END, depth: nullif(n % 5, 0)}} AS context
            FROM range(1500) AS numbers(n)""";

    static final String USERS = """
            SELECT n::INTEGER AS account, ['free', 'pro', 'team', NULL][1 + n % 4] AS plan,
                CASE WHEN n % 7 > 0 THEN TIMESTAMPTZ '2026-12-15' + to_days(2 * n::INTEGER) END AS joined
            FROM range(40) AS numbers(n)""";

    /** A line is one choice. All of "rows" have the columns of the events, and each id at most once. */
    private static final Map<String, String> RULES = Map.of(
            "query", """
            SELECT id, <key>, <number>, context.page FROM <rows> WHERE <filter>
            SELECT id, <filter> FROM <rows>
            SELECT <aggregate>, <aggregate> FROM <rows> WHERE <filter>
            SELECT <key>, <aggregate>, <aggregate> FROM <rows> GROUP BY 1 HAVING count(*) <op> <small>
            SELECT a, b, <aggregate> FROM (SELECT *, <key> AS a, <key> AS b FROM <rows>) GROUP BY <sets> (a, b)
            SELECT plan, <aggregate>, count(account) FROM <rows> <side> JOIN users ON user_id <same> account AND <account> GROUP BY 1
            SELECT plan, <key>, <aggregate> FROM <rows> <side> JOIN users ON user_id = account WHERE <filter> <and> <account> GROUP BY 1, 2
            SELECT id, <window>, <window> FROM <rows>
            SELECT id, n FROM <rows> JOIN (SELECT account, rank() OVER (ORDER BY joined) AS n FROM users) ON user_id = account QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY <order>) = 1
            SELECT user_id, day FROM <rows> WHERE <filter> <combine> SELECT user_id, day FROM <rows> WHERE <filter>
            SELECT account, (SELECT <aggregate> FROM <rows> WHERE user_id <same> account AND happened <op> joined) FROM users
            SELECT a.id, b.id FROM <rows> a ASOF LEFT JOIN <rows> b ON a.user_id <same> b.user_id AND a.happened > b.happened
            WITH t AS (FROM <rows>), first AS (SELECT user_id, min(day) AS cohort FROM t WHERE <filter> GROUP BY 1) SELECT cohort, day - cohort, count(DISTINCT user_id) FROM t <side> JOIN first USING (user_id) WHERE <filter> GROUP BY ALL
            SELECT tag, <aggregate> FROM <rows>, unnest(context.page.tags) AS tags(tag) WHERE <filter> GROUP BY 1""",
            "rows", """
            (FROM <rows> WHERE <filter>)
            (FROM <rows> ORDER BY <order> LIMIT <small>00 OFFSET <small>)
            (FROM <rows> QUALIFY row_number() OVER (PARTITION BY <key> ORDER BY <order>) <= <small>)
            (FROM <rows> QUALIFY <window> <op> <small>)
            (SELECT DISTINCT ON (user_id, <key>) * FROM <rows> ORDER BY <order>)
            (FROM <rows> WHERE user_id <in> (SELECT account FROM users WHERE <account>))
            (FROM <rows> WHERE <exists> (FROM users WHERE account <same> user_id AND joined <op> happened))
            (SELECT e.* FROM <rows> e LEFT JOIN users ON user_id = account WHERE <account>)
            (FROM <rows> WHERE id % 2 = 0 UNION ALL FROM <rows> WHERE id % 2 = 1 AND <filter>)""",
            "filter", """
            <test>
            <test>
            (<test> <and> <test>)
            NOT (<test> <and> <test>)
            ((<test>) IS NOT TRUE <and> <filter>)""",
            "test", """
            <time> <op> <moment>
            date_trunc(<unit>, <time>) <op> <moment>
            <moment> <op> date_trunc(<unit>, <time>)
            <time> BETWEEN <moment> AND <moment> + INTERVAL <small> WEEK
            year(<time>) <op> 2027
            <number> <op> <small>
            <number> <in> (<small>, <small>, 6, 12, 14, 15, 20)
            <key> IS NULL
            kind <op> 'signup'
            kind <in> ('view', 'purchase')
            kind ILIKE 'v%'
            kind LIKE 'v%'
            (properties ->> 'plan') <op> 'pro'
            context.page.tags IS NOT NULL""",
            "account", """
            plan <op> 'pro'
            account IS NULL
            joined <op> <moment>
            coalesce(plan, 'free') = 'free'""",
            "key", """
            user_id
            kind
            lower(kind)
            date_trunc(<unit>, <time>)
            (properties ->> 'plan')
            context.page.depth
            context.bot""",
            "number", """
            amount
            user_id
            (user_id - <small>)
            (user_id % 5)
            -amount
            coalesce(amount, 0)
            context.page.depth
            properties.items[1]::INTEGER
            date_diff('week', <moment>, <time>)
            CASE WHEN <test> THEN amount ELSE 0 END""",
            "aggregate", """
            count(*)
            count(DISTINCT <key>)
            count(*) FILTER (<filter>)
            sum(<number>)
            sum(<number> + 1)
            avg(<number>)
            median(<number>)
            min(<time>)
            max(<number>)
            arg_max(kind, id)
            first(id ORDER BY <order>)""",
            "window", """
            count(*) OVER (PARTITION BY <key>)
            sum(<number>) OVER (PARTITION BY <key> ORDER BY <order> ROWS <small> PRECEDING)
            dense_rank() OVER (PARTITION BY <key> ORDER BY day DESC)
            lag(<number>) OVER (PARTITION BY user_id ORDER BY <order>)
            count(DISTINCT user_id) OVER (ORDER BY day RANGE INTERVAL <small> DAY PRECEDING)""");

    /** Here a bar parts the choices. */
    private static final Map<String, String> WORDS = Map.ofEntries(
            Map.entry("op", "=|<>|<|<=|>|>=|IS DISTINCT FROM"),
            Map.entry("same", "=|IS NOT DISTINCT FROM"),
            Map.entry("and", "AND|OR"),
            Map.entry("in", "IN|NOT IN"),
            Map.entry("exists", "EXISTS|NOT EXISTS"),
            Map.entry("side", "INNER|LEFT|RIGHT|FULL"),
            Map.entry("sets", "ROLLUP|CUBE"),
            Map.entry("combine", "UNION|EXCEPT|EXCEPT ALL|INTERSECT|INTERSECT ALL"),
            Map.entry("small", "1|2|3|4"),
            Map.entry("order", "id|happened DESC, id|amount DESC NULLS FIRST, id|kind, id DESC"),
            Map.entry("time", "happened|day|happened::DATE|happened::TIMESTAMP|(happened + INTERVAL 1 MONTH)"),
            Map.entry("unit", "'minute'|'hour'|'day'|'week'|'month'|'quarter'|'year'"),
            Map.entry(
                    "moment",
                    "DATE '2027-01-01'|DATE '2027-02-28'|TIMESTAMP '2027-02-01'|TIMESTAMPTZ '2027-01-15 10:30:00'"));

    private final Grammar grammar;

    RandomQueries(long seed) {
        this.grammar = new Grammar(new Random(seed), RandomQueries::choices);
    }

    String next() {
        return grammar.expand("query", 1 + grammar.random().nextInt(3));
    }

    private static List<String> choices(String symbol, int depth) {
        if (symbol.equals("rows") && depth <= 0) {
            return List.of("events");
        }
        return Splitter.onPattern("[|\n]")
                .splitToList(Objects.requireNonNull(RULES.getOrDefault(symbol, WORDS.get(symbol)), symbol));
    }
}
