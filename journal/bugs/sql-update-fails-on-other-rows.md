# An UPDATE failed on rows that its WHERE left out

**Found by** an independent tester (a model), on SQL.

**How it showed.** `UPDATE t SET n = raw::INT WHERE TRY_CAST(raw AS INT) IS NOT NULL` failed to convert a row that it was not
to change. So did `UPDATE ... FROM` and `MERGE`.

**Cause.** The query for edits ended in `WHERE edit IS NOT NULL`. DuckDB pushed that filter down, with the whole new row in
it, below the statement's own filter and joins.

**Fix.** The query has no filter of ours. Its null edits are deleted from the temporary table afterwards.

**Cost.** A `MERGE` briefly stores a row's place for each match that no clause acts on. It was not measured, and
turned out to be a whole row: see `bugs/sql-merge-stores-untouched-rows.md`, which replaces the deletion.

**Test.** `SqlDialectIT#writesWhatDuckDbWrites`.
