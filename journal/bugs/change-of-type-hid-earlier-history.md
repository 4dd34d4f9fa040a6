# A change of type hid all earlier history from engines

**Found by** an independent tester (a model), with stock Spark.

**How it showed.** After `ALTER COLUMN ... TYPE VARCHAR`, a changelog or stream that started at an earlier time skipped the earlier commits, with no error.

**Cause.** The statement commits a create-or-replace, and those were shown with no parent. Iceberg takes such a snapshot for the table's first.

**Fix.** A replacement that asserts the snapshot which it replaces is shown as an overwrite of that snapshot, with its removals. SQL asserts it whenever the new rows were read from the table,
so `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` is covered too. Other replacements begin a new history, as they do in any Iceberg catalog.

**What the first fix got wrong,** as a second independent tester (a model) showed. Engines read earlier files with the present columns, so after a decimal's scale had changed, Spark gave 0.125 for 12.50.
Now the parent is shown only if every column stays, and is at most widened, or becomes text from a type that is not stored as bytes. Spark fails on the earlier files of the latter. Otherwise the parent is shown as expired.
A changelog from an earlier time then fails. By reading, a stream from such a time begins at the replacement, as after any expiry, and so misses the earlier rows if it was told to skip overwrites.
`SqlConflictsIT#enginesFindAGapBeforeAReplacementWhoseEarlierFilesTheyWouldMisread` covers that parent.

**Cost.** A snapshot has two more fields, and those from before the fix are shown as they were. A reader that crosses the commit now meets files of the former type.

**Tests.** `ShownHistoryTest#aReplacementThatReadItsTableKeepsTheHistoryWhole`, whose first form failed before, and `SqlConflictsIT#aColumnBecomesTextWithoutCuttingTheHistory`.
