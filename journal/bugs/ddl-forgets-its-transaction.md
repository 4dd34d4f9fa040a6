# DDL threw away its transaction's snapshots

**Found by** an independent tester (a model).

**How it showed.** After `BEGIN; CREATE TABLE archive AS FROM events; DELETE FROM events; COMMIT`, rows appended meanwhile were in neither table. The
DDL's pins also leaked, so the 65th rebuild of a table hung. `CREATE OR REPLACE` and `DROP` discarded what others had committed since the
transaction's read.

**Cause.** DDL ran under a fresh token. The connection then dropped every pin, and took any change of a name during the DDL for its own.

**Fix.** DDL runs with the transaction's token, gives up only the pins of what it changes, and says which UUIDs it unnamed. A later edit of that table
conflicts with any other writer's commit between the two snapshots. Our first check of `DROP` paused writers for two seconds, which a slow worker
could outlast. Now the drop carries the snapshot that was checked, and the shard refuses it if there is a later one.

**Cost.** A transaction that reads a busy table, and then drops it, or alters and edits it, gets a conflict. The shard's command has a new field.

**Test.** `PostgresTransactionsIT#ddlCannotDiscardWhatCameAfterItsTransactionsRead`, `#aDeleteAfterDdlKeepsAppendedRowsOrFailsAndNoPinStays`, and
`CommitRulesTest#aDropCanRequireThatNoCommitCameFirst`. No test swaps a table while the DDL runs.
