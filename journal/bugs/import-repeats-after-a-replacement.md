# An import repeats rows after an overwrite or a replaced column

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model).

**How it showed.** With a new progress directory, 4 rows became 8 after PyIceberg had overwritten them with the same ones. 3 became 7 after a column was dropped and added again, and a row deleted.

**Cause.** An overwrite ends the record of imports. `mayHaveRowsOf` filters by the new column, which is null in the live files.

**Left to try.** Filter only by columns that the first import's schema had.
