# Trino misreads partitions of a float (open)

**Found by** an independent tester (a model).

**How it showed.** It read an infinity as 0.0, and its `DELETE WHERE v >= 0` removed NaN, which it keeps in an unpartitioned table.

**Cause.** Trino's own handling of partition values; our SQL read the same tables rightly. We did not trace it in Trino's source.

**Fix.** Its commit names files and no condition, so the server cannot tell it from a correct delete. It now refuses any `delete` snapshot with Trino's query id that drops a partition of NaN. The misread infinity is in a read, of which the server sees nothing, and stays open.

**Cost.** A rightful delete of such a partition, or of the whole table, must be made in our SQL. Trino's other deletes read the commit's manifests once more.

**Test.** `RefusedDropsTest#trinosOfAPartitionOfNan` makes the commit with Iceberg's library. `TrinoIT#aDeleteByComparisonKeepsAPartitionOfNan` now expects the refusal, but has not been run since.
