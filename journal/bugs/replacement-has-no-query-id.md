# Some SQL writes left no query id in their snapshot

**Found by** an independent tester (a model), whose checker could not match these snapshots with their statements.

**How it showed.** The snapshot of a `CREATE OR REPLACE TABLE` that changed the definition had no `tallyhouse.query-id`. Nor had that of a `CREATE TABLE ... AS`.

**Cause.** Those two use Iceberg's form of commit, and only the native form set the key.

**Fix.** Both forms set it. It costs nothing.

**Test.** `SqlWritesIT.replacesATableInOneStepAndKeepsItsHistory`.
