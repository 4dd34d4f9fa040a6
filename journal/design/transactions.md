# Transactions on one table

## The problem

psycopg, SQLAlchemy and most JDBC programs send `BEGIN` unasked. The port accepted it and committed each write at once, so
[a lost connection kept half of a transaction](../bugs/lost-connection-keeps-half-a-transaction.md). dbt's usual incremental step, a `DELETE` and then an `INSERT`, would also have shown readers a table with a day missing.

## Where an open transaction lives

Any worker can run any statement, and an idle connection must hold no worker. Only the first and the last option were built.

| option | outcome |
|---|---|
| Refuse a change of rows after `BEGIN` | This was the first fix. It loses nothing, but pandas' `to_sql` and psycopg's default mode cannot write. |
| Keep the statements, and run them all again for each later one | n statements cost n² runs, and `random()` or `now()` would commit other rows than the client saw. |
| Keep a DuckDB process for the transaction | Every idle psycopg connection would hold a process, and a worker's death would lose the transaction. |
| A branch in the table's shard | It needs new commands, a timer for abandoned branches, and a replicated write for each statement. |
| The connection keeps a token, and sends it with each statement | Chosen. |

The token has the pin of each table used, the filters by which each was read, and the path of a list of pending files. A write uploads its files as it always did,
stores a new list, and returns a new token instead of committing. A later scan lays that list over the pinned snapshot's files.
`COMMIT` is one more statement, so it lands once however often its worker dies, by the code that single statements use. No state machine got a new command.

- A rollback forgets the token, and a savepoint is a copy of the list's path. A dead node is therefore a rollback with no code of its own. The pins end with their lease, and the files are orphans.
- The list is in the store and not in the token, because 10,000 files with statistics take megabytes, and the token passes through the query ledger twice for each statement.
- The token is not signed. It names only pins, and paths inside the pinned table, and the worker reads those with the sender's own rights.

## Choices

- **A plain `SELECT` counts as reading.** Otherwise a program that reads a balance and writes it back would lose an update in silence.
  The price is that a psycopg connection which never commits keeps seeing its first snapshot, which PostgreSQL's default level would not do.
- **A rollback to a savepoint keeps what was read,** since the client has seen those rows.
- **A read does not hold off compaction.** An idle dashboard would stop it for hours. The first edit takes a second pin that does.
  If compaction got to the edited files in between, `COMMIT` gives 40001.
- **DDL starts the snapshot of its own table afresh.** pandas reads, drops, creates and fills a table in one transaction, and the old pin would lead its `INSERT` to the dropped table.
- **A script with no `BEGIN` is no transaction,** unlike in PostgreSQL. A script that fills two tables would otherwise be refused.

## Figures

One node with a 1 GB heap had three cores of a shared machine, and the client was psycopg. Each run deleted all of a table's rows and inserted as many. The two ways took turns, in two rounds.

| rows | two statements that commit by themselves | one transaction |
|---|---|---|
| 10, medians of 10 runs | 207 and 200 ms | 258 and 248 ms |
| 3 million, medians of 3 runs | 2.9 and 2.4 s | 3.0 and 2.7 s |

So a transaction costs about one more small statement. A batch of 100 single-row `INSERT`s took 5.4 to 5.8 s, and the `COMMIT` of 300 of them 0.2 s.
Four clients each read a counter and wrote it back plus one, 15 times. It ended at 60, after 131 retries on 40001.

One mistake showed in the first test. A statement releases each pin that its checkpoint lacks, so the second statement of a transaction ended the first one's pin.
