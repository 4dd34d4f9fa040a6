# A transaction forgot what it had read, and lost another writer's update

**Found by** an independent tester (a model), who read the code behind the promise that no transaction lands over an edit of what it read.

**How it showed.** On the PostgreSQL port, a transaction read a balance of 100. Another client added 50. The transaction ran some DDL, even a `DROP TABLE IF EXISTS` of no table,
set the balance to 101, and committed. The 50 were gone. The same happened if the other client renamed the table, and the transaction went on under the new name.

**Cause.** Reads were recorded by pin. DDL drops the pins, so that later statements see its change, and it dropped the reads with them. A second name took a second pin.

**Fix.** A read now records its table's UUID and its snapshot, and outlives DDL. `COMMIT` looks for reads of its target under any other pin, takes them to cover the whole table,
and fails if the table has been edited since the first of them.

The transaction's own `CREATE OR REPLACE TABLE` is such an edit. Counting it would make a notebook that reads, replaces and fills a table fail every time.
So the token names the queries that committed by themselves, and a history made only of those and of compactions passes. We first meant to forget a table's reads when the transaction replaced it.
That is wrong, since a replacement can copy the other writer's update. The price is a needless conflict if rows were also appended between the read and the replacement.

**That fix was too narrow,** as a second tester (a model) showed within minutes. DDL was sent without a token, so what a `CREATE TABLE stage AS SELECT ... FROM t` read was never noted.
DDL now carries a token that only asks for its reads. If it loses its worker after committing, the reads are unknown, and `COMMIT` fails. And a table that another client had swapped for a new one
passed, since reads were matched by UUID. They now have the name too. To tell another's swap from its own, the connection looks each name up before and after its DDL.
A swap by another client while that DDL runs is therefore still taken for the transaction's own.

**Tests.** `PostgresTransactionsIT#soDoesWhatItsDdlReadAndATableThatAnotherSwapped`, `PostgresTransactionsIT#whatATransactionReadBeforeItsDdlStillCounts` and `#soDoesWhatItReadUnderTheTablesFormerName`. Their commits succeeded before the fix.

**Two relatives** came from the same tester. Over HTTP, a statement that was only described returned no token, so a client that passed on the last result's token committed its next write at once:
`QueriesIT#aStatementThatIsOnlyDescribedPassesItsTransactionOn`. And a cursor `WITH HOLD` outlived its transaction's rollback, and showed the undone rows: `PostgresTransactionsIT#aHeldCursorOutlastsOnlyATransactionThatCommits`.
