package io.tallyhouse.bench.demo;

/** The demo's two models. Each makes a table of one row. */
final class DemoModels {
    static final String FUNNEL = """
            CREATE OR REPLACE TABLE funnel AS
            WITH firsts AS (
              SELECT min(ts) FILTER (name = 'visit') AS visited, min(ts) FILTER (name = 'sign_up') AS signed_up,
                     min(ts) FILTER (name = 'add_to_cart') AS added, min(ts) FILTER (name = 'purchase') AS bought
              FROM events GROUP BY user_id)
            SELECT count(visited) AS visit,
                   count(*) FILTER (signed_up > visited) AS sign_up,
                   count(*) FILTER (added > signed_up AND signed_up > visited) AS add_to_cart,
                   count(*) FILTER (bought > added AND added > signed_up AND signed_up > visited) AS purchase
            FROM firsts""";

    static final String RETENTION = """
            CREATE OR REPLACE TABLE retention AS
            WITH seen AS (
              SELECT DISTINCT user_id, date_diff('second', min(ts) OVER (PARTITION BY user_id), ts) // 604800 AS week
              FROM events)
            SELECT count(*) FILTER (week = 0) AS week_0, count(*) FILTER (week = 1) AS week_1,
                   count(*) FILTER (week = 2) AS week_2, count(*) FILTER (week = 3) AS week_3
            FROM seen""";

    private DemoModels() {}
}
