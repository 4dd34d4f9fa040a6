# export --query ran a DELETE

**Found by** an independent tester (a model).

**How it showed.** `export --query 'DELETE ...'` deleted the rows.

**Cause.** The command submitted any statement.

**Fix.** It has the statement described first, and refuses one that writes.

**Cost.** One more short query for each export.

**Test.** `CommandOutcomesIT#anExportRunsNoWrite`, which failed before.
