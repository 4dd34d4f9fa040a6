package io.tallyhouse.tests.sql;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;

/** Draws statements that must mean the same here and in PostgreSQL. A parameter's value stands between two dollar signs. */
final class PortableStatements {
    /** The times span the night in which New York's clocks went back. */
    static final List<String> TABLES = List.of("""
            CREATE TABLE t AS SELECT id, nullif(id * 7 % 6, 5) AS a, nullif(id % 5, 0) AS b,
                (ARRAY['view', 'View', '', 'é', NULL, 'a_b', 'buy'])[1 + id % 7] AS s,
                (nullif(id % 11, 3) * 1.25 - 4)::DECIMAL(9, 2) AS amount,
                TIMESTAMPTZ '2025-11-01 22:00:00Z' + nullif(id, 17) * INTERVAL '40 minutes' AS happened,
                DATE '2025-10-31' + nullif(id % 9, 4) AS d,
                CASE id % 4 WHEN 1 THEN ARRAY[id % 3, 2] WHEN 2 THEN ARRAY[1, NULL] WHEN 3 THEN ARRAY[]::INTEGER[] END AS list
            FROM (SELECT n::INTEGER AS id FROM generate_series(1, 60) AS g(n)) AS ids""", """
            CREATE TABLE u AS SELECT nullif(n, 0)::INTEGER AS k, nullif(n % 3, 2)::INTEGER AS v,
                TIMESTAMPTZ '2025-11-02 03:00:00Z' + nullif(n, 4) * INTERVAL '1 hour' AS seen
            FROM generate_series(0, 6) AS g(n)""");

    /** Each line has a symbol, and then some of its choices. */
    private static final Map<String, List<String>> RULES = """
            read: SELECT id, <filter>, <number> FROM t ; SELECT id, <key> FROM t WHERE <filter>
            read: SELECT <key>, <sum>, <sum> FROM t WHERE <filter> GROUP BY 1 ; SELECT <sum> FROM t WHERE <filter>
            read: SELECT a, b, grouping(a, b), <sum> FROM t WHERE <filter> GROUP BY <sets> HAVING count(*) <op> <n>
            read: SELECT id, k FROM t <side> JOIN u ON a = k AND <link> WHERE <filter> <and> v IS NULL
            read: SELECT a, b FROM t WHERE <filter> <combine> SELECT k, v FROM u ; SELECT id, <window> FROM t WHERE <filter>
            read: SELECT k, (SELECT <sum> FROM t WHERE <link>) FROM u ; SELECT DISTINCT <key>, b FROM t
            read: SELECT id FROM t WHERE <filter> ORDER BY <order> LIMIT 9 OFFSET <n>
            read: SELECT k, id FROM u LEFT JOIN LATERAL (SELECT id FROM t WHERE <link> ORDER BY <order> LIMIT 2) AS l ON true
            read: SELECT DISTINCT ON (a) a, id FROM t ORDER BY a, <order> ; SELECT id, e FROM t, unnest(list) AS l(e) WHERE <filter>
            write: DELETE FROM t WHERE <filter> ; DELETE FROM t USING u WHERE <link> AND <filter>
            write: UPDATE t SET a = <number>, b = a WHERE <filter> ; UPDATE t SET happened = <time>, d = happened::DATE WHERE <filter>
            write: UPDATE t SET b = v FROM u WHERE a = k AND <filter>
            write: MERGE INTO t USING u ON a = k WHEN MATCHED AND <filter> THEN <edit> WHEN MATCHED AND <link> THEN <edit> <insert>
            edit: DELETE ; UPDATE SET b = v ; UPDATE SET happened = seen, a = <number>
            insert: ; WHEN NOT MATCHED THEN INSERT (id, a, happened) VALUES (100 + k, v, seen)
            filter: (<test>) ; (<test> <and> <test>) ; (NOT (<test> <and> <test>)) ; ((<test>) IS NOT TRUE <and> <filter>)
            test: <number> <op> <value> ; <number> <in> (<value>, <value>, b) ; a <not> BETWEEN <value> AND <number>
            test: <time> <op> <moment> ; <time> <op> <moment> ; happened::DATE <op> <day> ; d <op> <day> ; <key> IS <not> NULL
            test: a <order_op> <any> (list) ; b <order_op> <any> (<array>) ; <number> <order_op> <any> (SELECT v FROM u WHERE k <op> <n>)
            test: (a, b) <op> (<value>, <value>) ; (a, b) <in> ((1, <value>), (<value>, 3)) ; (a, b) IS <not> NULL
            test: (a, b) <in> (SELECT k, v FROM u WHERE k <op> <n>) ; a <in> (SELECT v FROM u WHERE <link>)
            test: <not> EXISTS (SELECT 1 FROM u WHERE <link>) ; date_trunc('hour', happened) <in> (SELECT seen FROM u WHERE k < 4)
            test: s <op> <text> ; s <not> LIKE <text> ; s ILIKE <text> ; amount <op> 2.25
            link: a = k ; b IS NOT DISTINCT FROM v ; happened <op> seen ; (a <op> k <and> b <op> v)
            key: <number> ; lower(s) ; (s || <text>) ; extract(epoch FROM <time>)::BIGINT ; happened::DATE::VARCHAR
            number: a ; b ; (a - <value>) ; (-a % 3) ; coalesce(a, b) ; nullif(a, b) ; greatest(a, b) ; length(s) ; round(amount)::INTEGER
            number: extract(hour FROM <time>)::INTEGER ; (d - happened::DATE) ; CASE WHEN <test> THEN a ELSE b END
            number: extract(hour FROM happened AT TIME ZONE '<zone>')::INTEGER
            time: happened ; date_trunc('<unit>', happened) ; (happened <sign> INTERVAL '<n> <unit>') ; d::TIMESTAMPTZ
            sum: count(*) ; count(DISTINCT <key>) ; count(a) FILTER (WHERE <filter>) ; sum(<number>) ; min(s) ; bool_and(a > b) ; sum(amount)
            window: rank() OVER (PARTITION BY b ORDER BY a) ; lag(a, <n>) OVER (ORDER BY <order>) ; count(b) OVER (PARTITION BY <key>)
            window: sum(b) OVER (ORDER BY a <frame> BETWEEN <n> PRECEDING AND CURRENT ROW) ; min(a) OVER (ORDER BY <order> ROWS <n> PRECEDING)
            order: id DESC ; b, id ; s DESC NULLS FIRST, id ; happened DESC NULLS LAST, id
            value: <n> ; <n> ; CAST($<n>$ AS INTEGER) ; CAST($null$ AS INTEGER)
            array: ARRAY[<value>, <value>] ; CAST($null$ AS INTEGER[])
            text: 'view' ; '' ; 'v%' ; '_' ; CAST($View$ AS VARCHAR) ; CAST($null$ AS VARCHAR)
            moment: '<instant>' ; TIMESTAMPTZ '<instant>' ; CAST($<instant>$ AS TIMESTAMP WITH TIME ZONE) ; <day>
            instant: 2025-11-02 00:00:00 ; 2025-11-02 01:00:00-04 ; 2025-11-02 06:00:00Z ; 2025-11-02 23:30:00+05:30
            day: DATE '2025-11-02' ; CAST($2025-11-03$ AS DATE)
            zone: UTC ; America/New_York ; America/New_York ; Asia/Kolkata ; America/St_Johns
            unit: minute ; hour ; day ; week ; month
            sets: ROLLUP (a, b) ; CUBE (a, b) ; GROUPING SETS ((a), (b))
            combine: UNION ; EXCEPT ; EXCEPT ALL ; INTERSECT ; INTERSECT ALL
            side: INNER ; LEFT ; RIGHT ; FULL
            op: <order_op> ; <order_op> ; <order_op> ; IS <not> DISTINCT FROM
            order_op: = ; <> ; < ; <= ; > ; >=
            frame: RANGE ; GROUPS
            in: IN ; NOT IN
            any: ANY ; ALL
            and: AND ; OR
            not: ; NOT
            sign: + ; -
            n: 1 ; 2 ; 3 ; 4""".lines().map(line -> line.split(":", 2)).collect(
            Collectors.groupingBy(
                    rule -> rule[0],
                    Collectors.flatMapping(
                            rule -> Splitter.on(';').trimResults().splitToStream(rule[1]), Collectors.toList())));

    private final Grammar grammar;

    PortableStatements(long seed) {
        this.grammar = new Grammar(new Random(seed), (symbol, _) -> Objects.requireNonNull(RULES.get(symbol), symbol));
    }

    /** @param symbol read, write or zone */
    String next(String symbol) {
        return grammar.expand(symbol, 0);
    }
}
