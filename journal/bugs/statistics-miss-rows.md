# A table's bounds did not hold its rows

**Found by** an independent tester (a model), on the catalog. The cases of Java's files were known from the work on pruning.

**How it showed.** One live file had no bounds for a column, and `T/statistics` gave the other files' bounds as the table's. Java's writer
also gives UUID bounds in signed order, and does not count a float in a null struct, and both went into the sums.

**Cause.** A file without bounds widened nothing, and nothing noted it.

**Fix.** Such a file, or one with crossed bounds or only one, marks the column as unbounded, and its bounds are then left out. A count of
such files would clear itself sooner, but the rows of earlier releases have no count to start from. A mark is set again by the walk that
narrows bounds, so each older table gets one walk after its first new command. Until then it shows what it did. The shard knows no types,
so the route leaves out all UUID bounds, and the null count of a nested float.

**Cost.** A column that was added to a table with files has no bounds while those files live: a file that is older than a column looks like one that
did not measure it. Bounds return with the first walk after the last such file has gone, which takes a removal of rows. One new field in the statistics' row.

**Tests.** `NarrowingTest.boundsAreShownOnlyWhileEveryLiveFileGivesThem`, `FileFormsTest.statisticsLeaveOutTheNullsOfAFloatInAStruct` and the UUID case of
`FileFormsTest.bothSpellingsOfABoundMeanTheSame`. Each failed with the fix taken out.
