# Trino misreads partitions of a float (open)

**Found by** an independent tester (a model).

**How it showed.** It read an infinity as 0.0, and its `DELETE WHERE v >= 0` removed NaN, which it keeps in an unpartitioned table.

**Cause.** Trino's own handling of partition values; our SQL read the same tables rightly. We did not trace it in Trino's source.

**Fix.** None was tried. Its commit names files and no condition, so the server cannot tell it from a correct delete.

**Cost.** None.

**Test.** `TrinoIT#aDeleteByComparisonKeepsAPartitionOfNan` is expected to fail.
