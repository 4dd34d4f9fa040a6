# A MERGE of one row outgrew its disk

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** `WHEN MATCHED AND s.v <> t.v THEN UPDATE` changed one of 10 million rows of 62 columns, and got 413 with 1 GiB
of memory and 512 MiB of disk. With the condition in `ON` it passed.

**Cause.** The fix in `bugs/sql-update-fails-on-other-rows.md` stored every edit and deleted the null ones afterwards. It assumed
that a null edit takes no room, but a NULL struct is as wide as its fields.

**Fix.** Null edits are dropped on their way to the temporary table, by unnesting a list that is NULL for them. A `WHERE` would
bring the earlier bug back, as DuckDB pushes it below the statement's own joins. An unnest stays where it is.

**Cost.** One boolean for each changed row. Speed was not measured.

**Test.** `NamesAndNestedTypesIT#aMergeStoresNothingForTheMatchesThatItLeavesAlone`. `SqlDialectIT#writesWhatDuckDbWrites` guards the earlier fix.
