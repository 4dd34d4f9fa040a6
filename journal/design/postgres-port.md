# PostgreSQL's wire protocol

## The problem

An independent tester (a model) tried the product as an analytics engineer would. psql, SQLAlchemy and every BI tool could not connect.
The one driver that could, Arrow's, shifted times outside UTC, could not cancel a write, and let `rollback()` succeed while the rows stayed deleted.

## The shape

The port is a client of the node's own HTTP routes, as Flight's is, so roles, limits and revocation are still checked in one place.
Netty moves the bytes, and each connection has a virtual thread that reads and writes as if it blocked. The protocol is strictly in order,
so a state machine on the event loop would have bought nothing.

- **One query for each execution.** Drivers send Describe and then Execute for a portal. A query is run at its Describe, and a write is known
  by its first word to have no rows. Only a Describe of a statement costs a second trip to a worker.
- **Types can change between runs.** After five runs, the JDBC driver stops asking for columns and reads binary values by the types that it remembers.
  A `BIGINT` replaced by a `DOUBLE` would be read as a wrong number. The port compares the types, and answers as PostgreSQL does, which makes the driver prepare again.
- **The password is plain, inside TLS.** SCRAM would need a verifier stored for each secret, and the port needs the secret itself to get tokens.
- **Ports of a local cluster count down from P+98.** A fifth port for each node would have moved the addresses of existing clusters.

## Transactions

[Real transactions](transactions.md) have since replaced this for changes of rows.

psycopg and SQLAlchemy send `BEGIN` unasked, and the engine could not yet hold a write back. These options were weighed, and only the last was built.

| option | outcome |
|---|---|
| accept `BEGIN` and ignore it | the very fault of Arrow's driver |
| refuse writes after `BEGIN` | honest, but pandas' `to_sql` and psycopg's default mode could never write |
| keep the statement until `COMMIT` | its count of rows is due at once, and the next read would not see it |
| commit at once with a warning, and fail any rollback that would have to undo a write | chosen |

A rollback hides in four places: `ROLLBACK`, `ROLLBACK TO`, a `COMMIT` after an error, and an error halfway through a script or pipeline.
A conflict after a write is not given the code 40001, since clients answer that by running the whole transaction again.
A lost connection cannot be told anything.

## What the clients needed

The plan was to rewrite none of PostgreSQL's SQL. That held for whole queries, but not for names. DuckDB reads `pg_catalog.f(x)` as a method call on a column
named `pg_catalog`, refuses a schema of that name, and does not know `OPERATOR(pg_catalog.~)`. `SystemNames` takes the qualifier off, and `system-catalog.sql` has the rest.

- A macro in front of `current_setting` failed, because DuckDB wants a constant there.
- psycopg sends a list of strings with no type, so a parameter alone in `ANY(...)` is taken for a list of text.
- The JDBC driver sends a date as `2027-01-05 -05`, which DuckDB does not read, and the zone `GMT+05:30` with its sign turned.
- Superset 4.1 added the database and a data set at the first try. Its chart failed on `TO_TIMESTAMP(text, format)`, which is now a macro for the ISO formats.
  A chart by day with a time range then gave its row. That was one trial, through its REST API.

## Figures

One node with a 1 GB heap had four cores, on a machine whose load average was over 300. The client was psycopg. These are from one session, so they are only a guide.

| | least | median | most |
|---|---|---|---|
| `SELECT 1`, 40 runs | 50 ms | 65 ms | 104 ms |
| the same later, beside 3,000 idle connections | 31 ms | 41 ms | 86 ms |
| a million rows of three columns as text, 3 runs | 4.5 s | 4.6 s | 5.1 s |
| the same in binary | 3.5 s | 3.6 s | 3.6 s |
