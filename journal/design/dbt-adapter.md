# The dbt adapter

## The problem

An independent tester (a model) named the lack of dbt as the first thing that stops adoption. No existing adapter fits: `dbt-postgres` writes PostgreSQL's dialect and needs temporary tables, and `dbt-duckdb` opens DuckDB in its own process.
A build also had to pass while a node is killed.

## Which port

The plan was psycopg on the PostgreSQL port, which needs the least code. It was dropped before it was built, on thinking through the killed node.
A query is durable, so it runs on after its connection's node has died, and the client cannot find it again. If the adapter sent it once more, both would run.
The first batch of a microbatch model is a `CREATE OR REPLACE`, and its forgotten copy could land after the second batch and wipe that out.

Over HTTP, a resend with the same request key is the same query on any node. The cost is about 200 lines: a client, a splitter of scripts, and turning JSON into dates and decimals.
It also needed [transactions](transactions.md) over HTTP, which took only a token `new` and the statement `ROLLBACK`, since their state was already the client's.

## Choices

- dbt wraps a model, its DDL and its hooks in one transaction. The adapter sends no such `BEGIN`, since most of that could not be undone. Only `delete+insert`, `microbatch` and seeds open one.
- A microbatch could be one `MERGE ... WHEN NOT MATCHED BY SOURCE`. A `DELETE` by a range of time plainly skips the other days' files, so that was not tried.
- dbt's own materializations swap tables by two renames. The same tester saw 3 of 36 reads get 404 during such swaps, so ours replace in place.
- New rows go through a table, and not a view, because `delete+insert` reads them twice, and a model that reads its own table would give other rows after the `DELETE`.

## Figures

These are single runs of the example's `dbt build`, with eight days of batches, on one node with a 1 GB heap and three cores. The first also warmed the node up.

| events | from nothing | again, with no new events |
|---|---|---|
| 2,000 | 9.6 s | 3.5 s |
| 5 million | 10.9 s | 4.2 s |
