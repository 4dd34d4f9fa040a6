# Spark's SELECT misjudges a partition of NULL or of -0.0

It is fixed for NULL. `p = 0` and `p >= 0` can still miss `-0.0`.

**Found by** an independent tester (a model), on the engines.

**How it showed.** On a table that was partitioned by `a` and `b`, `WHERE a <> 7 OR b = 1` gave a row whose `a` was NULL and whose `b` was 2. On one that was partitioned by a `double`, `WHERE p = 0` missed the partition `-0.0`.
It made no difference whether the server planned the scan.

**Cause.** If a condition selects whole partitions, Iceberg 1.12 decides on them, and Spark does not test the rows again. Iceberg takes a null to be unequal to 7, and orders `-0.0` below `0.0`. Spark's SQL does neither.

We ran Spark 4.1 on Iceberg's own Hadoop catalog, with no Tallyhouse, and got the same wrong rows. There, `NOT (a = 7 AND b = 2)`, `p >= 0`, `p < 0` and `p <> 0` were wrong too.
`p = 0` and `p >= 0` also missed a file of `-0.0` in a table with no partitions. A plain `a <> 7` was right.

**Fix.** Spark leaves a condition to Iceberg only if it selects whole partitions in every spec of the table. Java clients are now shown a spec with no real fields, so Spark always tests the rows.
[Guards for Spark](../design/spark-guards.md) has the design. We had first judged the bug unfixable, because a client that plans for itself sends no condition. An independent tester (a model) found the spare spec.

**What is left.** Iceberg still prunes a partition of `-0.0` for `p = 0`, before Spark sees its rows. Readers take the column's value from the partition, so showing it as `0.0` would change the stored value. `p + 0 = 0` finds the rows.

**Tests.** `SparkNullsContract#aSelectJudgesAPartitionAsItWouldItsRows` covers the fix, for writers and readers. `#aSelectOfZeroFindsNegativeZero` is expected to fail.
