package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No value is rounded to the type of the one that it meets. */
class SqlRoundingIT extends SqlTest {
    private static final Map<String, IntPredicate> OPERATORS = new TreeMap<>(Map.of(
            "=", order -> order == 0,
            "<>", order -> order != 0,
            "<", order -> order < 0,
            "<=", order -> order <= 0,
            ">", order -> order > 0,
            ">=", order -> order >= 0));

    /** Each means {@code A op B}. Those with no operator mean equality. */
    private static final List<String> FORMS = List.of(
            "A op B",
            "(A, id) op (B, id)",
            "A op ANY (SELECT B)",
            "A op ALL (SELECT B UNION ALL SELECT B)",
            "A op ANY ([B])",
            "(SELECT A) op B",
            "coalesce(A, A) op B",
            "A BETWEEN B AND B",
            "A IN (B, B)",
            "NOT (A NOT IN (B))",
            "A IN [B]",
            "A IS NOT DISTINCT FROM B",
            "CASE A WHEN B THEN true WHEN B THEN false END",
            "nullif(A, B) IS NULL",
            "list_contains([B], A)",
            "list_position([A], B) = 1",
            "list_has_any([A], [B])",
            "(id, A) IN (SELECT id, B FROM r)");

    @BeforeEach
    void createTable() {
        run("""
                CREATE TABLE e AS SELECT id, p::JSON AS p, v, n FROM (VALUES
                    (1, '{"revenue":0,"plan":"free","paid":false,"zip":"01","user":9007199254740992}', '1.6', 2),
                    (2, '{"revenue":0.49,"plan":"pro","paid":true,"zip":"1","user":9007199254740993,"utm":{"source":"ad"}}', '02', 2),
                    (3, '{"revenue":10.0,"plan":"Prö\\"","paid":2,"zip":1,"seats":[1.5,3],"at":"2027-01-05T10:00:00"}', '0E-8', 0),
                    (4, '{"revenue":9.99,"plan":null,"cost":10}', NULL, NULL),
                    (5, '{"revenue":null}', NULL, NULL)) r(id, p, v, n)""");
    }

    @Test
    void aJsonFieldIsComparedAsWhatItHolds() {
        assertFilters("""
                2,3,4 @ p.revenue > 0
                1     @ p.revenue = 0
                3     @ p.revenue >= 10
                3,4   @ p.revenue BETWEEN 1 AND 10
                2,4   @ p.revenue NOT IN (0, 10)
                2,3,4 @ p.revenue > 1e-300
                2     @ p.revenue = 0.49::DOUBLE
                2     @ p.user = 9007199254740993
                3,4   @ p.revenue > '9'
                3     @ p.revenue = '10'
                2,3   @ p.revenue IN ('0.490', '10', 'none')
                1,4   @ p.revenue NOT IN ('0.490', '10')
                4     @ p.revenue < p.cost
                2,3   @ p.zip = '1'
                1,3   @ p.zip = '01'
                2     @ p.plan = 'pro'
                2     @ 'pro'::VARCHAR = e.p['plan']
                2     @ p.plan = '"pro"'
                4     @ p.plan = 'null'
                3     @ p.plan = 'Prö"'
                1,3   @ p.plan <> 'pro'
                1,2   @ p.plan IN ('pro', 'free')
                1,2   @ p.plan = ANY (['pro', 'free'])
                2     @ p.plan IN (SELECT 'pro')
                2     @ p.plan > 'g'
                2     @ p.plan LIKE 'pr%'
                1     @ p.plan NOT ILIKE 'pr%'
                2     @ p.plan LIKE '"pr%'
                2     @ p LIKE '%source%'
                2     @ starts_with(p.plan, 'p') AND contains(p.plan, 'ro')
                2     @ upper(trim(p.plan)) = 'PRO'
                5     @ coalesce(p.plan, 'none') = 'none'
                2     @ CASE p.plan WHEN 'free' THEN false WHEN 'pro' THEN true END
                2     @ p.utm.source = 'ad'
                2     @ p.utm = '{"source":"ad"}'
                2     @ p.paid = true
                1,3   @ p.paid <> true
                2,3   @ p.paid
                1     @ p.paid IS FALSE
                2     @ p.paid = 'true'
                2,3,4 @ p -> 'revenue' > 0
                2     @ id > 0 AND p->'utm'->'source' = 'ad' AND 0 < p->'revenue'
                2     @ id > 0 AND p->'utm'->>'source' IN ('ad')
                2     @ (p -> ('pl' || 'an')) = 'pro'
                2,3,4 @ p ->> 'revenue' > 0
                1     @ p ->> 'revenue' = 0
                2     @ p ->> 'plan' = 'pro'
                3     @ p->'seats'->0 < 2 AND list_contains(p.seats, 3) AND NOT list_contains(p.seats, 2)
                2     @ list_filter([id], x -> 2 = x) = [2]
                3     @ p.at > DATE '2027-01-05' AND p ->> 'at' <> DATE '2027-01-05'
                3     @ greatest(p.revenue, 9) = 10 AND least(p.revenue, 9) = 9
                3     @ p.at IN (SELECT TIMESTAMPTZ '2027-01-05 10:00:00Z')
                1     @ (p.revenue, 1) IS NOT DISTINCT FROM (0, 1)
                1,2   @ p.revenue::INTEGER = 0
                """);
        assertRefused(INVALID, "\"free\" is compared with a number", "FROM e WHERE id = 1 AND p.plan = 0");
        assertRefused(UNSUPPORTED, "compare the parts", "FROM e WHERE p.seats = [2, 3]");
    }

    @Test
    void aTextIsComparedAsTheNumberThatItSpells() {
        run("CREATE VIEW equal AS FROM e WHERE v = n");
        assertAnswers("""
                false       @ SELECT 19.99 = v FROM (VALUES ('19.994')) r(v)
                1|1         @ SELECT count_if(v IN (2, 3)), count_if(n NOT IN (v, 7)) FROM e
                3           @ SELECT count(*) FROM e a JOIN e b ON a.n = b.v
                false       @ SELECT e.v = 2 FROM e WHERE v IS NOT NULL GROUP BY v = 2 HAVING count(*) = 2
                1|1|1       @ SELECT count_if(v = 2), count_if(v = 0), count_if(e.v = 2) FROM e
                1.6|false   @ SELECT v AS w, w = 2 FROM e WHERE id = 1 ORDER BY v = 2
                2           @ SELECT count(*) FROM equal
                5           @ SELECT count(g) FROM (SELECT v = 2 AS g FROM e GROUP BY GROUPING SETS ((v = 2), (v = 2, id), ()))
                1           @ SELECT count(*) FROM e WHERE v OPERATOR(=) 2
                1           @ SELECT count(*) FROM e WHERE (v, 1) IN ((2, 1), (3, 1), (4, 1), (5, 1), (6, 1), (7, 1), (8, 1), (9, 1), (10, 1))
                false       @ SELECT "(v = 2)" FROM (SELECT v = 2 FROM e WHERE id = 1) UNION SELECT 'é' = 'e'
                false       @ SELECT COLUMNS('^v') = 2 FROM e WHERE id = 1
                false|true  @ SELECT v::VARCHAR = 2, v::INTEGER = 2 FROM e WHERE id = 1
                1.6         @ SELECT nullif(v, 2) FROM e WHERE id = 1
                0           @ SELECT count(*) FROM e WHERE v > 0 AND n = '1.6'
                0           @ SELECT count(*) FROM e WHERE n = concat('1', '.6')
                4           @ SELECT count(*) FROM (VALUES ('100e-1'), ('0xA'), (' 10 '), ('1_0'), ('9.5')) r(v) WHERE v = 10
                5           @ WITH unread AS (FROM e WHERE v = 2) SELECT count(*) FROM e a JOIN e b USING (id, p)
                """);
        assertRefused(UNSUPPORTED, "join with ON", "FROM e JOIN (SELECT '1.6' AS n) USING (n)");
        assertRefused(UNSUPPORTED, "join with ON", "FROM e NATURAL LEFT JOIN (SELECT 2 AS v)");
        assertRefused(UNSUPPORTED, "cast that value", "SELECT v.nullif(2) FROM e");
        assertRefused(UNSUPPORTED, "by its name", "SELECT COLUMNS('^[vn]') = 2 FROM e");
    }

    @Test
    void aWriteChangesOnlyTheRowsThatMatch() {
        run("UPDATE e SET n = 7 WHERE p.revenue >= 10");
        run("DELETE FROM e WHERE p.revenue = 0");
        run("MERGE INTO e USING (SELECT 0 AS free) s ON p.revenue = free WHEN MATCHED THEN DELETE");
        run("MERGE INTO e USING (SELECT 'pro' AS plan) s ON p.plan = s.plan WHEN MATCHED THEN UPDATE SET n = 8");
        assertRefused(
                UNSUPPORTED,
                "join with ON",
                "MERGE INTO e USING (SELECT '1.6' AS id) USING (id) WHEN MATCHED THEN DELETE");

        assertRows("SELECT id, n FROM e WHERE n > 0 OR id = 1", "2|8", "3|7");
    }

    @Test
    void aConstantTextStillSkipsFiles() {
        run("CREATE TABLE days (number INTEGER, day DATE, p JSON)");
        run("INSERT INTO days VALUES (20270105, '2027-01-05', '1')");
        run("INSERT INTO days VALUES (20270106, '2027-01-06', '1')");
        for (String filter : List.of(
                "number = 20270105 AND p > 0",
                "number = '20270105'::VARCHAR",
                "number = strftime(DATE '2027-01-06' - INTERVAL 1 DAY, '%Y%m%d')",
                "day = concat('2027-01-', '05')")) {
            assertThat(run("FROM days WHERE " + filter).filesRead()).as(filter).isOne();
        }
    }

    @Test
    void randomComparisonsAgreeWithExactArithmetic() {
        Random random = new Random(57);
        List<BigDecimal> numbers = new ArrayList<>();
        List<BigDecimal> near = new ArrayList<>();
        for (int id = 0; id < 60; id++) {
            BigDecimal number = new BigDecimal(new BigInteger(random.nextBoolean() ? 3 : 62, random));
            BigDecimal step = BigDecimal.valueOf(random.nextInt(19) - 9, random.nextBoolean() ? 1 : random.nextInt(50));
            numbers.add(random.nextBoolean() ? number : number.negate());
            near.add(
                    random.nextInt(3) == 0
                            ? numbers.get(id).setScale(id % 3)
                            : numbers.get(id).add(step));
        }
        // DuckDB takes a fraction out of a document as a double, and an integer as it is.
        List<BigDecimal> fields = near.stream()
                .map(number -> number.scale() == 0 ? number : BigDecimal.valueOf(number.doubleValue()))
                .toList();
        run("CREATE TABLE r (id INTEGER, whole BIGINT, money DECIMAL(38, 2), said VARCHAR, alone JSON, p JSON)");
        run(IntStream.range(0, numbers.size())
                .mapToObj(id -> "(%d, %s, %2$s, '%s', '%3$s', '{\"near\": %s, \"whole\": %2$s}')"
                        .formatted(
                                id,
                                numbers.get(id),
                                id % 4 == 0
                                        ? near.get(id).unscaledValue() + "e"
                                                + -near.get(id).scale()
                                        : near.get(id),
                                fields.get(id)))
                .collect(Collectors.joining(", ", "INSERT INTO r VALUES ", "")));

        for (int round = 0; round < 6 * FORMS.size(); round++) {
            String form = FORMS.get(round % FORMS.size());
            String operator = form.contains("op") ? pick(random, List.copyOf(OPERATORS.keySet())) : "=";
            BigDecimal constant = pick(random, numbers);
            String loose = pick(random, List.of("said", "alone", "p.near", "(p -> 'near')", "(p ->> 'near')"));
            String exact = pick(random, List.of("whole", "money", "(%s)".formatted(constant), "p.whole"));
            exact = exact.equals("p.whole") && loose.matches("said|.*>>.*") ? "whole" : exact;
            boolean isConstant = exact.startsWith("(");
            List<BigDecimal> values = loose.contains("near") ? fields : near;
            int sign = random.nextBoolean() ? 1 : -1;
            String filter = form.replace("op", operator)
                    .replaceAll("\\bA\\b", sign > 0 ? loose : exact)
                    .replaceAll("\\bB\\b", sign > 0 ? exact : loose);

            assertThatAnswer(
                    "SELECT coalesce(string_agg(id, ',' ORDER BY id), '') FROM r WHERE " + filter,
                    IntStream.range(0, near.size())
                            .filter(id -> OPERATORS
                                    .get(operator)
                                    .test(sign * values.get(id).compareTo(isConstant ? constant : numbers.get(id))))
                            .mapToObj(String::valueOf)
                            .collect(Collectors.joining(",")));
        }
    }

    @Test
    void jsonNumbersAreOrderedByValue() {
        assertAnswers("""
                10.0|0|3|1 @ SELECT max(p.revenue), min(DISTINCT p.revenue), arg_max(id, p.revenue), min_by(id, p.revenue) FROM e
                10.0       @ SELECT max(p.revenue) FILTER (id > 1) OVER () FROM e LIMIT 1
                3          @ SELECT id FROM e ORDER BY p.revenue DESC LIMIT 1
                10.0       @ SELECT DISTINCT p.revenue FROM e ORDER BY 1 DESC LIMIT 1
                10.0       @ SELECT p.revenue FROM e ORDER BY revenue DESC LIMIT 1
                10.0|1     @ SELECT p.revenue AS n, count(*) FROM e GROUP BY ALL ORDER BY n DESC LIMIT 1
                true|3     @ SELECT p.revenue > 0 AS paid, count(*) FROM e GROUP BY ALL ORDER BY 1 DESC LIMIT 1
                10.0       @ SELECT max(p.revenue) AS most FROM e GROUP BY id ORDER BY most DESC LIMIT 1
                3|1|1      @ SELECT id, rank() OVER w, count(*) OVER w FROM e WINDOW w AS (ORDER BY p.revenue DESC) QUALIFY id = 3
                1|5        @ SELECT * REPLACE (6 - id AS p) FROM (SELECT id, p FROM e) ORDER BY p DESC LIMIT 1
                """);
    }

    @Test
    void jsonColumnsAreOrderedByValueHoweverTheyAreNamed() {
        assertAnswers("""
                10.0|3 @ SELECT p.revenue, id FROM e ORDER BY ALL DESC LIMIT 1
                9.99|1 @ SELECT p.revenue, count(*) FROM e GROUP BY ALL ORDER BY ALL DESC NULLS FIRST LIMIT 1 OFFSET 2
                3|10.0 @ FROM (SELECT id, p.revenue FROM e) ORDER BY 2 DESC, id LIMIT 1
                10.0   @ SELECT p.revenue AS r FROM e UNION SELECT p.zip FROM e WHERE id = 3 ORDER BY r DESC LIMIT 1
                9.99   @ FROM (SELECT p.revenue FROM e ORDER BY ALL DESC LIMIT 2) ORDER BY ALL LIMIT 1
                9      @ SELECT unnest('[10, 9]'::JSON::JSON[]) AS item ORDER BY item LIMIT 1
                10.0   @ SELECT (SELECT p.revenue FROM e WHERE id > o.id ORDER BY ALL DESC LIMIT 1) FROM e o WHERE id = 1
                3      @ SELECT id FROM e WHERE id < 5 ORDER BY (p.revenue, id) DESC LIMIT 1
                1      @ SELECT id FROM (FROM e ORDER BY ALL LIMIT 1)
                10.0   @ SELECT p.revenue FROM e GROUP BY p.revenue, row(v, n) ORDER BY p.revenue DESC, row(v, n) LIMIT 1
                """);
        assertRefused(UNSUPPORTED, "this order by JSON", "SELECT * EXCLUDE (id) FROM e ORDER BY 1, id");
        assertRefused(UNSUPPORTED, "this order by JSON", "SELECT DISTINCT ON (n) n, p.revenue FROM e ORDER BY ALL");
    }

    @Test
    void aggregatesAndListsOrderJsonByValue() {
        assertAnswers("""
                3|3|3    @ SELECT first(id ORDER BY p.revenue DESC), arg_max(id, (p.revenue, id)), arg_max_null(id, p.revenue) FROM e WHERE id < 5
                10.0     @ SELECT list(DISTINCT p.revenue ORDER BY p.revenue DESC)[1] FROM e
                3        @ SELECT first_value(id ORDER BY p.revenue DESC) OVER () FROM e LIMIT 1
                9.99     @ SELECT max(p.revenue) OVER (ORDER BY p.revenue) FROM e QUALIFY id = 4
                9.99|10.0|10.0 @ SELECT list_sort(l)[3], list_reverse_sort(l)[1], list_max(l) FROM (SELECT list(p.revenue) AS l FROM e WHERE id < 5)
                10.0     @ SELECT mode() WITHIN GROUP (ORDER BY p.revenue) FROM e WHERE id = 3
                """);
        for (String rank : List.of(
                "median(p.revenue)",
                "quantile_disc(p.revenue, 0.9)",
                "percentile_disc(0.9) WITHIN GROUP (ORDER BY p.revenue)",
                "max(p.revenue, 2)",
                "list_aggregate(list(p.revenue), 'max')")) {
            assertRefused(UNSUPPORTED, "cast it to a number", "SELECT " + rank + " FROM e");
        }
    }

    @Test
    void aJsonArrayIsSearchedByElement() {
        assertAnswers("""
                false|true|true @ SELECT 'beta' IN j, 'beta' NOT IN j, 'beta-x' IN j FROM (VALUES ('["beta-x"]'::JSON)) r(j)
                true|false      @ SELECT 3 IN p.seats, 2 IN p.seats FROM e WHERE id = 3
                true|false      @ SELECT 'ro' IN p.plan, 'x' IN p.plan FROM e WHERE id = 2
                """);
    }

    @Test
    void aJsonStringMeetsTextInPivotAndIf() {
        assertAnswers("""
                1|1 @ PIVOT (SELECT p.plan AS plan FROM e) ON plan IN ('pro', 'free') USING count(*)
                1   @ PIVOT (SELECT p.plan AS plan FROM e) ON plan IN ('"pro"') USING count(*)
                3   @ SELECT count_if(if(id < 4, p.plan, 'free') = 'free') FROM e
                """);
    }

    @Test
    void aStringIsNotRoundedToAList() {
        for (String test : List.of("[n] = '[1.6]'", "[n] IN ('[16e-1]')", "{a: n} = '{a: 1.6}'")) {
            assertRefused(UNSUPPORTED, "without quotes", "FROM e WHERE " + test);
        }
        assertRows(
                "SELECT [2] = '[2.0]', [1.5] = '[1.5]', ['a'] = '[1.5]', '[1.6]'::INT[] = [2]", "true|true|false|true");
    }

    @Test
    void aDefaultOfLagKeepsItsDecimals() {
        assertAnswers("""
                0.5       @ SELECT lag(1, 1, 0.5) OVER ()
                0.25|1|0  @ SELECT lead(id, 1, id / 4) OVER (), lag(id, 1, 0.5::INTEGER) OVER (), lag(id, 1, 0.0) OVER () FROM e WHERE id = 1
                0.5|0.125 @ SELECT lag(sum(id), 1, 0.5) OVER (), lag(sum(id * 0.5), 1, 0.125) OVER () FROM e
                0.5|0.5   @ SELECT (lag([1], 1, [0.5]) OVER ())[1], (lag({a: 1}, 1, {a: 0.5}) OVER ()).a
                0.5|0.5   @ SELECT lag(1, 1, '0.5') OVER (), lag(1, "default" := 0.5) OVER ()
                0.5       @ SELECT list_resize([id], 2, 0.5)[2] FROM e WHERE id = 1
                10        @ SELECT hour(lag(DATE '2027-01-05', 1, TIMESTAMP '2027-01-05 10:00:00') OVER ())
                """);
        assertRefused(INVALID, "0.49 would be rounded", "SELECT lag(id, 1, p.revenue) OVER () FROM e WHERE id = 2");
    }

    @Test
    void aRecursiveQueryRoundsOnlyIfAsked() {
        String halves = "WITH RECURSIVE r(n) AS (SELECT %d UNION ALL %s) FROM r";
        for (String part : List.of(
                "SELECT n / 2 FROM r WHERE n > 2",
                "SELECT DISTINCT n * 0.5 FROM r WHERE n > 2",
                "SELECT n / 2 FROM r WHERE n > 2 GROUP BY n / 2",
                "(FROM (SELECT (n / 2)::VARCHAR FROM r WHERE n > 2 AND n <> 4) UNION ALL SELECT 2 FROM r WHERE n = 4)")) {
            assertRows(halves.formatted(4, part), "4", "2");
            assertRefused(INVALID, "1.5 would be rounded", halves.formatted(3, part));
        }
        assertRows(halves.formatted(3, "SELECT (n / 2)::INTEGER FROM r WHERE n > 2"), "3", "2");
        String days = """
                WITH RECURSIVE r(id, day) AS (SELECT 1, DATE '2027-01-01' UNION SELECT id + 1, day + INTERVAL %s FROM r WHERE id < 3)
                SELECT max(a.day)::VARCHAR FROM r a, r b""";
        assertRows(days.formatted("1 DAY"), "2027-01-03");
        assertRefused(INVALID, "would be rounded to DATE", days.formatted("36 HOURS"));
    }

    @Test
    void theMendOfAWideDecimalChangesNoOtherValue() {
        run("CREATE TABLE sums AS SELECT 7::DECIMAL(38, 0) AS total, 20::DECIMAL(38, 0) AS q");
        run("CREATE TABLE cents AS SELECT 0.25 AS total, 0.75 AS q");
        run("CREATE TABLE counts AS SELECT 7 AS total, 20 AS q");
        assertAnswers("""
                7.00|3        @ SELECT coalesce(r.total, f.total), coalesce(u.total, p.total) // 2 FROM sums r, cents f, counts u, counts p
                7.00|3        @ SELECT coalesce(a.total, b.total), (SELECT coalesce(a.total, b.total) // 2 FROM counts a, counts b) FROM sums a, cents b
                7.00          @ SELECT coalesce(s.total, 0.25) FROM sums s GROUP BY coalesce(total, 0.25)
                20 pcs        @ SELECT max(label) FROM (SELECT *, q || ' pcs' AS label FROM sums UNION ALL SELECT *, '' FROM cents)
                20 pcs        @ SELECT max(label) FROM (SELECT *, q || ' pcs' AS label FROM (SELECT sum(q * 1.0)::DECIMAL(38, 0) AS q FROM counts) UNION ALL SELECT 0.25, '')
                20 pcs        @ WITH s AS (SELECT sum(q) AS q FROM sums) SELECT max(label) FROM (SELECT 0.25 AS x, '' AS label UNION ALL SELECT *, q || ' pcs' FROM s)
                20 pcs        @ WITH s AS (SELECT sum(q) AS q FROM sums) SELECT max(label) FROM (SELECT *, q || ' pcs' AS label FROM s UNION ALL SELECT q, '' FROM cents)
                20 pcs        @ WITH s AS (SELECT q FROM counts) SELECT max(label) FROM (SELECT *, q || ' pcs' AS label FROM s UNION ALL SELECT 0.25, '' UNION ALL SELECT q AS z, '' FROM sums)
                0.000|0.0|0.1 @ SELECT sum(total) % 0.025, sum(7) % 0.1, mod(sum(total), 0.3) FROM sums
                DECIMAL(38,2) @ SELECT column_type FROM (DESCRIBE SELECT coalesce(0.25, total) FROM sums)
                """);
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void assertFilters(String cases) {
        assertAnswers(cases.replace(" @ ", " @ SELECT string_agg(id, ',' ORDER BY id) FROM e WHERE "));
    }

    private void assertAnswers(String cases) {
        assertAll(cases.lines()
                .map(line -> line.split(" +@ ", 2))
                .map(parts -> () -> assertThatAnswer(parts[1], parts[0])));
    }

    private void assertThatAnswer(String sql, String right) {
        assertThat(assertDoesNotThrow(() -> rows(sql), sql)).as(sql).containsExactly(right);
    }

    private void createPlans() {
        run("""
                CREATE TABLE j AS SELECT id, p::JSON AS p, name FROM (VALUES
                    (1, '{"plan": "pro", "n": 10, "v": "1.1", "day": "05/01/2027", "tags": ["a", "b"]}', 'x'),
                    (2, '{"plan": "a\\"b", "n": 9}', '1.10'), (3, '{"plan": null}', 'z')) r(id, p, name)""");
    }

    @Test
    void jsonIsReadWithoutItsQuotesWhereTextIsWanted() {
        createPlans();
        run("CREATE VIEW plans AS SELECT id, p.plan AS plan, left(p.plan, 1) AS initial FROM j");
        assertCases("""
                1         @ SELECT id FROM j WHERE left(p.plan, 1) = 'p' AND length(p.plan) = 3
                1         @ SELECT id FROM j WHERE (p -> 'plan') || '!' = 'pro!'
                x:pro10   @ SELECT name || ':' || p.plan || p.n FROM j WHERE id = 1
                a"b-9|a"b @ SELECT concat_ws('-', p.plan, p.n), p.plan || '' FROM j WHERE id = 2
                2         @ SELECT count(p.plan || '') FROM j
                1         @ SELECT id FROM j WHERE lower(p.plan) IN (SELECT 'pro')
                PRO|1     @ SELECT upper(p.plan), count(*) FROM j GROUP BY upper(p.plan) HAVING upper(p.plan) > 'B' ORDER BY upper(p.plan)
                r|1       @ SELECT substring(p.plan FROM 2 FOR 1), count(*) FROM j WHERE id = 1 GROUP BY p.plan
                p|1       @ SELECT split_part(p.plan, 'r', 1) AS part, count(*) FROM j GROUP BY ROLLUP (part) HAVING part = 'p'
                pro,a"b   @ SELECT string_agg(p.plan, ',' ORDER BY id) FROM j
                pro,a"b   @ SELECT array_to_string(list(p.plan ORDER BY id), ',') FROM j
                AB        @ SELECT array_to_string(list_transform(p.tags::JSON[], lambda tag: upper(tag)), '') FROM j WHERE id = 1
                PRO|p|X   @ SELECT p.plan.upper(), plan.left(1), name.upper() FROM j JOIN plans USING (id) WHERE id = 1
                p|orp     @ SELECT initial, reverse(plan) FROM plans WHERE id = 1
                5|true    @ SELECT day(strptime(p.day, '%d/%m/%Y')), md5(p.plan) = md5('pro') FROM j WHERE id = 1
                a"b;pro   @ SELECT string_agg(DISTINCT p.plan, ';' ORDER BY p.plan) FROM j, range(2)
                pro;a"b   @ SELECT string_agg(DISTINCT p.plan, ';' ORDER BY p.plan DESC) FROM j, range(2)
                9,10|10,9 @ SELECT string_agg(DISTINCT p.n ORDER BY p.n), string_agg(DISTINCT p.n ORDER BY p.n DESC) FROM j
                a+b       @ SELECT array_to_string(p.tags::JSON[], '+') FROM j WHERE id = 1
                pro       @ SELECT listagg(DISTINCT p.plan, ';' ORDER BY p.plan DESC) FILTER (id <> 2) FROM j
                3         @ SELECT id FROM j GROUP BY id HAVING string_agg(DISTINCT p.plan, ';' ORDER BY p.plan) IS NULL
                a-b|a,b   @ SELECT concat_ws('-', p.tags::JSON[]), list_aggregate(p.tags::JSON[], 'string_agg') FROM j WHERE id = 1
                4|"X"     @ SELECT a.length(), b.upper() FROM (SELECT to_json('null') AS a, to_json('"x"') AS b)
                "pro"!    @ SELECT to_json(p.plan) || '!' FROM j WHERE id = 1
                !by itself @ SELECT concat(COLUMNS(*), '!') FROM plans
                """);
    }

    @Test
    void aWrittenCastOfJsonToTextKeepsItsSpelling() {
        createPlans();
        assertCases("""
                "pro"|"b"   @ SELECT p.plan::VARCHAR, p.tags[1]::TEXT FROM j WHERE id = 1
                "pro"!|5    @ SELECT CAST(p -> 'plan' AS TEXT) || '!', length(p.plan::VARCHAR) FROM j WHERE id = 1
                "a\\"b"     @ SELECT TRY_CAST(p.plan AS VARCHAR) FROM j WHERE id = 2
                3           @ SELECT count(p.plan::VARCHAR) FROM j
                ["a","b"]   @ SELECT p.tags::VARCHAR FROM j WHERE id = 1
                1|"pro"     @ SELECT COLUMNS(*)::VARCHAR FROM (SELECT id, p.plan FROM j WHERE id = 1)
                """);
        run("CREATE TABLE w AS SELECT id, p.plan::VARCHAR AS plain, p.plan AS kept FROM j WHERE id = 1");
        run("INSERT INTO w SELECT 2, p.plan::VARCHAR, p.plan FROM j WHERE id = 1");
        run("UPDATE w SET plain = kept::VARCHAR WHERE id = 2");
        assertRows("SELECT plain, count(*) FROM w GROUP BY ALL", "\"pro\"|2");
    }

    @Test
    void aTextColumnTakesJsonAsTextAndAJsonColumnKeepsIt() {
        createPlans();
        run("CREATE TABLE w (id INTEGER, plain VARCHAR, kept JSON, many JSON[])");
        run("INSERT INTO w SELECT id, p.plan, p.plan, [p.plan] FROM j WHERE id = 1");
        run("INSERT INTO w BY NAME SELECT p.plan AS kept, 2 AS id FROM j WHERE id = 1");
        run("UPDATE w SET plain = kept, many = [kept] WHERE id = 2");
        run("MERGE INTO w USING (SELECT id + 2 AS id, p FROM j WHERE id = 1) s ON false"
                + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.p.plan, s.p.plan, [s.p.plan])");
        run("INSERT INTO w VALUES (4, (SELECT p.plan FROM j WHERE id = 1), '\"pro\"', ['\"pro\"'::JSON])");
        run("UPDATE w SET id = 0");
        assertRows("SELECT plain, kept, many[1], count(*) FROM w GROUP BY ALL", "pro|\"pro\"|\"pro\"|4");
    }

    @Test
    void aTextThatIsChosenBesideJsonKeepsItsSpelling() {
        createPlans();
        assertCases("""
                1     @ SELECT id FROM j WHERE coalesce(p.v, '1.10') = '1.1'
                2     @ SELECT count(*) FROM j WHERE coalesce(p.v, '1.10') = '1.10'
                0     @ SELECT count(*) FROM (SELECT coalesce(p.none, '1') AS v FROM j) WHERE v IN ('1.0', '2')
                1     @ SELECT id FROM j WHERE CASE WHEN id = 1 THEN p.v ELSE name END = '1.1'
                1     @ SELECT id FROM j WHERE coalesce(p.v, '1.10', p.n) = '1.1' AND coalesce(p.v, '1.10') > 1
                3,2,1 @ SELECT string_agg(id, ',' ORDER BY coalesce(p.n, '0')) FROM j
                3,2,1 @ SELECT string_agg(id, ',' ORDER BY coalesce(p.n, '0.00')) FROM j
                """);
    }

    @Test
    void jsonInsideAListOrAStructIsSortedByValue() {
        createPlans();
        assertCases("""
                2   @ SELECT id FROM j WHERE id < 3 ORDER BY [p.n] LIMIT 1
                2   @ SELECT id FROM (SELECT id, {a: 1, b: [{c: p.n}]} AS s FROM j WHERE id < 3) ORDER BY s LIMIT 1
                2   @ SELECT id FROM j WHERE id < 3 ORDER BY MAP {'k': p.n} LIMIT 1
                2   @ SELECT id FROM (SELECT [p.n], id FROM j WHERE id < 3 ORDER BY ALL LIMIT 1)
                2   @ SELECT min(id) FROM j WHERE id < 3 GROUP BY p.n, id ORDER BY (p.n, id) LIMIT 1
                9|1 @ SELECT min([p.n])[1], arg_max(id, {n: p.n}) FROM j WHERE id < 3
                !cast the JSON @ SELECT [p.n] < [p.v] FROM j
                !cast the JSON @ SELECT greatest([p.n], [p.v]) FROM j
                !cast the JSON @ SELECT list_sort(list({n: p.n})) FROM j
                """);
    }

    @Test
    void aBareNumericLosesNoDigitAndGainsNone() {
        assertCases("""
                true   @ SELECT 1e22::numeric = 10000000000000000000000 AND CAST(-1.2345e22 AS numeric) = -12345000000000000000000
                true   @ SELECT '1.2345e22'::DOUBLE::numeric = 12345000000000000000000 AND 1e23::DECIMAL(38, 2) = 100000000000000000000000
                0.1235 @ SELECT from_json('{"numeric": 0.12345}', '{"numeric": "numeric(9, 4)"}')['numeric']
                !a precision and scale @ SELECT from_json('{"a": 0.12345}', '{"a": "numeric"}')
                !a precision and scale @ SELECT json_transform_strict('[0.12345]', '"DECIMAL[]"')
                !a precision and scale @ SELECT from_json('{"a": 0.12345}', '"STRUCT(a numeric)"')
                """);
    }

    @Test
    void aNewTablesNumericConstantLeavesRoomForLaterRows() {
        run("CREATE VIEW zero AS SELECT 0::numeric AS d");
        run(
                "CREATE TABLE c AS SELECT 0::numeric AS a, CAST('1.5' AS decimal) AS b, NUMERIC '0.0001' AS c, d FROM zero");
        run("INSERT INTO c VALUES (0.123456, 0.123456, 0.123456, 0.123456)");
        assertRows("SELECT count(*) FROM c WHERE a = 0.123456 AND a = b AND b = c AND c = d", "1");
    }

    @Test
    void aNullFromAWithQueryRoundsNoLaterRow() {
        for (String query : List.of(
                "WITH w AS (SELECT 1 AS id, NULL AS x) FROM w",
                "(WITH w AS (SELECT NULL AS y), v AS (SELECT y AS x FROM w) SELECT x::INTEGER AS id, x FROM v)",
                "SELECT id, z AS x FROM (SELECT 1 AS id), (WITH w AS (SELECT NULL AS z) FROM w UNION ALL FROM w LIMIT 1)",
                "WITH w AS (SELECT 1 AS id) SELECT id, NULL AS x FROM w GROUP BY ALL ORDER BY 1")) {
            run("DROP TABLE IF EXISTS n");
            run("CREATE TABLE n AS " + query);
            assertRefused(INVALID, "0.5 would be rounded", "INSERT INTO n VALUES (1, 0.5)");
            run("INSERT INTO n VALUES (0.5, 1)");
        }
    }

    @Test
    void jsonIsComparedAsTheTimeOrTheUuidThatItHolds() {
        run("""
                CREATE TABLE taps AS SELECT '6f1d2c3b-8a4e-4b7f-9c0d-1e2f3a4b5c6d'::UUID AS device, json_object(
                    'west', '2027-01-05T19:00:00-08:00', 'east', '2027-01-06T07:00:00+09:00', 'plain', '2027-01-06 00:00:00',
                    'device', upper(device::VARCHAR), 'other', 'anonymous') AS p""");

        assertCases("""
                true|false|true @ SELECT p.west >= DATE '2027-01-06', p.east >= DATE '2027-01-06', p.plain = DATE '2027-01-06' FROM taps
                true|true       @ SELECT p.west = p.west::TIMESTAMP, p.west <= p.west::TIMESTAMP FROM taps
                true|false|true @ SELECT p.device = device, p.other = device, p.other <> device FROM taps""");
        TestEngine.Query inTokyo = engine.query(
                tenant, "SELECT p.east >= DATE '2027-01-06', p.plain = TIMESTAMPTZ '2027-01-06 00:00:00+09' FROM taps");
        inTokyo.timeZone = "Asia/Tokyo";
        inTokyo.finish();
        assertThat(inTokyo.rows()).containsExactly("true|true");
    }

    @Test
    void anArrowBindsBeforeAConcatenation() {
        run("CREATE TABLE plans AS SELECT json_object('plan', 'pro', 'n', 2) AS p");

        assertCases("""
                pro-x|x-pro|pro2 @ SELECT p -> 'plan' || '-x', 'x-' || p -> 'plan', p -> 'plan' || p -> 'n' FROM plans
                2|ab             @ SELECT (p -> ('n' || ''))::INT, list_transform(['b'], x -> 'a' || x)[1] FROM plans
                !-> before ||    @ SELECT coalesce(p, p) -> 'plan' || '-x' FROM plans
                !-> before ||    @ SELECT upper(p -> ('plan') || '-x') FROM plans""");
    }
}
