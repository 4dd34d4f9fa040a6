# A changelog failed after a replacement dropped a column

**Found by** an independent tester (a model), with stock Spark.

**How it showed.** After `CREATE OR REPLACE TABLE t AS SELECT id FROM t`, the table's whole changelog failed on a missing file.

**Cause.** [An earlier fix](stream-skips-hidden-history.md) stops engines at a replacement whose earlier files they would misread, and it counted every dropped column. But the earlier files read rightly without that column, as after `DROP COLUMN`.

**Fix.** A replacement that only drops columns keeps the history. It still stops engines if it also adds one, which may be the same column under a new name, or if a partition spec uses the dropped one.

**Cost.** None.

**Test.** `SparkIT#aChangelogCrossesAReplacementThatOnlyDropsAColumn` failed before. The test of a stream after it now renames its column, so that its history is still hidden.
