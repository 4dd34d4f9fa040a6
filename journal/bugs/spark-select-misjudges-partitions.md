# Spark's SELECT misjudges a partition of NULL or of -0.0

This bug is open.

**Found by** an independent tester (a model), on the engines.

**How it showed.** On a table that was partitioned by `a` and `b`, `WHERE a <> 7 OR b = 1` gave a row whose `a` was NULL and whose `b` was 2. On one that was partitioned by a `double`, `WHERE p = 0` missed the partition `-0.0`.
It made no difference whether the server planned the scan.

**Cause.** If a condition selects whole partitions, Iceberg 1.12 decides on them, and Spark does not test the rows again. Iceberg takes a null to be unequal to 7, and orders `-0.0` below `0.0`. Spark's SQL does neither.

We ran Spark 4.1 on Iceberg's own Hadoop catalog, with no Tallyhouse, and got the same wrong rows. There, `NOT (a = 7 AND b = 2)`, `p >= 0`, `p < 0` and `p <> 0` were wrong too.
`p = 0` and `p >= 0` also missed a file of `-0.0` in a table with no partitions. A plain `a <> 7` was right.

**Why the server does not fix it.** A client that plans for itself sends no condition, and readers take the column's value from the partition that we show. Showing `-0.0` as `0.0` would so change the stored value.
A plan from the server could go by SQL's rules, but Iceberg's filters mean something else to its other clients. We did not try that.

**Workaround.** `(a <> 7 AND a IS NOT NULL) OR b = 1`, and `p + 0 = 0`. `docs/guides/engines.md` says so.

**Test.** `SparkIT#aSelectJudgesAPartitionAsItWouldItsRows` is expected to fail for both conditions, and checks both workarounds.
