# Spark's delete of old partitions took the null one too

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** On a table that was partitioned by `days(ts)`, Spark's `DELETE WHERE ts < X` also removed the rows whose `ts` was NULL.

**Cause.** Spark makes such a statement a delete of whole files. Iceberg 1.12 decides on each file with `ResidualEvaluator`, which orders a null below every constant.
It skips a manifest whose ranges cannot match, and that test treats nulls rightly. So the fault needs a manifest with both null and matching partitions.
Iceberg's own catalogs have one when a single commit wrote both. We merge manifests, so we nearly always had one.

**Fix.** Files share a manifest only if the same fields of their partitions are null, whoever wrote them.
A manifest's name holds those fields, and lists are noted under a new name, so that none builds on a mixed one. A rendering keeps at most 512 manifests open.

That alone brought deleted rows back, as `NullPartitionsTest` showed. Once a data file has gone, the library opens every manifest of deletes, and drops those of the null partition.
So when an engine's commit removes data files, adds no deletes and is no rewrite, a null partition's delete file stays if it applies to a data file that stays.

NaN stays with the numbers. Spark and Iceberg both take it for the greatest, so it is not deleted wrongly.

**What is still open.** The commit does not carry its condition, so the server cannot tell these from a delete that asked for the nulls:

- `a <> 7` removes the null partition of `a`, whatever the manifests are. Iceberg skips no manifest that has a null for that test.
- `a < 5 OR b = 1` opens a manifest for the sake of `b`, and then removes all its files whose `a` is null. A manifest for each such partition would end this,
  but a table with one null field would then have as many manifests as partitions, and each commit's rendering names them all.
- By reading, a manifest that is shown with no ranges is always opened. That is one with identity partitions of UUIDs on both sides of the sign bit, or one of a snapshot from before a `float` partition was widened.

`AND a IS NOT NULL` avoids each of them.

**Cost.** A table has a series of manifests for each mixture of null fields that it holds. That was not measured.

**Tests.** `SparkIT#aDeleteOfOldPartitionsKeepsTheNullOne` failed without the fix. So did `#norDoesItBringBackThatPartitionsDeletedRows` without the rule for delete files. `NullPartitionsTest` covers merged manifests, delete files and 600 mixtures.
`SparkIT#aDeleteByAnyConditionKeepsTheNullPartition` is expected to fail, and shows the first two open cases.
