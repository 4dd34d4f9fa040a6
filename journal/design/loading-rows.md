# Loading rows through the PostgreSQL port

## The problem

Each row of a batch was a statement, a file and a commit, so 500 rows took 26 s. A long `VALUES` was wrapped in casts and parsed four times. `COPY` was refused.

## Options

| option | verdict |
|---|---|
| post the rows to the event writer | It is the fastest for a few rows, and was the plan. But a post cannot join a transaction, which psycopg opens unasked. It has a limit on its size, so a long `COPY` would not be atomic. And it has its own rules for casts, zones and new columns, so one row and two would be stored differently. |
| put the values in the statement, as one JSON text for each column | It needs no new form, but a statement has 256 KiB, and its text is kept for a day. A million short rows would be over a hundred statements. |
| **stage the rows as Parquet files of text, and have one `INSERT` read them** | The casts, partitioning, grants, transactions and single commit are those of any `INSERT`. DuckDB casts by columns. It costs a statement's fixed time, and the staged files stay until they are collected as orphans. |

Only the last was built and timed.

A value keeps the type that it was sent with, because `2.5` and `'2.5'` need not become the same. So a column has one staged column for each type that the batch uses in it, and each is cast by itself.

## Batches

A driver sends its rows and then waits, so the port can hold an `INSERT` until something else arrives. The replies are written to the connection's buffer but not sent, since a client may take each for a commit.
If the joint statement is refused, the batch is halved until the bad row is alone. The rows before it land, and the replies from it on are taken back. So the client sees the error that it saw before, at the same row.

## Results

One node, psycopg and PostgreSQL 15 shared 16 cores whose load was about 300, and the node had just started. So these are upper limits, and we have none from a quiet machine. The rows have three columns, and each load was read back.
The earlier times were taken on six busy cores.

| | before | now | PostgreSQL | target |
|---|---|---|---|---|
| `executemany` of 500 rows, in a transaction | 26 s | 1.45, 1.42 and 0.93 s | 0.015 s | 0.1 s: missed |
| the same with 20,000 | over the limit on files | 3.7 s | 0.56 s | |
| one `INSERT` of 5,000 and of 50,000 rows of constants | 3 s and 32 s | 0.7 s and 2.6 s | 0.045 s and 0.44 s | |
| `COPY` of 10,000 rows | refused | 0.69 s | 0.02 s | |
| `COPY` of a million, twice | refused | 3.7 s and 2.0 s | 1.0 s and 1.2 s | twice PostgreSQL's time: met only in the second run |

What stands in the way of a small batch is a statement's fixed time: the queue, a pin, an upload and a commit, and the queue again for `COMMIT`. A post of 50,000 rows took 0.2 s in the same run.

## Drivers

pgx and asyncpg ask for a parameter's type and obey the answer, which was always text. DuckDB could infer the types of a query, but our writes never reach it as they were written.
So the port finds the column beside each parameter from the words, and describes the statement's tables. The guess is used only for a value that comes in binary, so no client that sends text is affected.

We ran psycopg, psycopg2, JDBC, asyncpg and node-postgres. pgx could not be installed, so a test does what it does through libpq. We sent the queries of Grafana's builder ourselves, and ran neither Grafana nor Superset.
asyncpg still cannot send a list of numbers, since it first reads the type from tables of `pg_catalog` that we lack. Npgsql needs those too.
