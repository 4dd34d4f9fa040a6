# An old Parquet writer's statistics hid rows

**Found by** an independent tester (a model).

**How it showed.** `event = 'Malmo'` missed its row in a file that also held `München`.

**Cause.** Old writers found `min` and `max` by comparing signed bytes, and DuckDB trusts them for text and decimals.

**Fix.** The query that reads a file's columns also asks whether it has only such bounds. If so, `FooterBounds` passes its columns through a lambda,
which no bound survives. `[column][1]` was not enough. Asking only whether the footer has column orders would have missed the tester's file, which has
them.

**Cost.** Each footer's statistics are listed once when the file enters the cache, and few row groups of such a file are skipped.

**Test.** `SqlReadsIT#anOldWritersSignedBoundsHideNoRow`.
