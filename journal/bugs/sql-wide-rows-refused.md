# `SELECT *` of wide rows got 413

**Found by** the developers (models), with wide tables.

**How it showed.** 2,048 rows of 31 KB, or of 3,000 columns, were refused, and at 100 KB the process ran out of memory.

**Cause.** DuckDB hands over 2,048 rows at a time, and each such chunk became one Arrow batch, on the child's heap and under
a limit of 32 MiB.

**Fix.** A chunk of over 8 MiB is written as slices. The limit is now on one row.

**Cost.** None for ordinary rows, by the code.

**Test.** `WideTablesIT#wideRowsAreReturned`.
