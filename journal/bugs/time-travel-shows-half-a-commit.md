# Time travel showed half a commit

**Found by** an independent tester (a model), on engines. After PyIceberg's `overwrite`, Spark's `TIMESTAMP AS OF` read the table as empty.

**Cause.** The snapshots of one commit share a timestamp, as can separate commits. All were in `snapshot-log`, and Iceberg takes the first of equal times, where we take the last.

**Fix.** The log lists only the last snapshot of each time, as Iceberg's own leaves out a transaction's inner snapshots. Making the times unique was rejected, since it would
change logged commands and run ahead of the clock on a busy table.

**Cost.** The `history` table of an engine omits the others. They are still in `snapshots`, and can be read by id.

**Test.** `ShownHistoryTest#aTimeNeverLeadsToTheMiddleOfACommit`.
