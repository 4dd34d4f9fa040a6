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

NaN stays with the numbers. Spark and Iceberg both take it for the greatest, so it is not deleted wrongly. Its deletes [needed a fix of their own](nan-partition-revived-deleted-rows.md).

**What that left open.** The commit does not carry its condition, so the server cannot tell these from a delete that asked for the nulls:

- `a <> 7` removes the null partition of `a`, whatever the manifests are. Iceberg skips no manifest that has a null for that test.
- `a < 5 OR b = 1` opens a manifest for the sake of `b`, and then removes all its files whose `a` is null. We took a manifest for each such partition to be the remedy, at the price of
  as many manifests as partitions. It is none, so we did not build it: in Spark, `a < 5 OR id = 3` removed the null partitions too, though `id` is no partition column.
  Such a condition rules out no manifest, however few files it has, and the removal then judges each file by its partition.
- By reading, a manifest that is shown with no ranges is always opened. That is one with identity partitions of UUIDs on both sides of the sign bit, or one of a snapshot from before a `float` partition was widened.
- A second tester found that it needs no partitions. Spark turns `flag = false` into an inequality too, and Iceberg takes every row of a file to be unequal to a constant that is outside the file's bounds, nulls included.

`AND a IS NOT NULL` avoids each of them.

**A setting of Spark's that avoids them all.** Spark drops whole files only by its optimizer's rule `OptimizeMetadataOnlyDeleteFromTable`. The manual's settings for Spark now exclude it.
We ran ten conditions in Spark 4.1, on tables with and without partitions. With the rule, 12 of those 20 deletes lost rows, and without it none did.
With `write.delete.mode=merge-on-read`, 2 of 20 still did: `a <> 7 OR b = 1` and `NOT (a = 7 AND b = 2)` on partition columns, which [Spark's scan misjudges](spark-select-misjudges-partitions.md).
The price is that a delete of whole partitions reads their files, which we did not time. The server cannot set this for a session, so the bug stayed open for a Spark that lacked the line.

**Why we thought that the server could not fix the inequality.** We ran Spark 4.1 on tables with and without partitions, and read `SparkTable` in Iceberg 1.12.

| remedy | why it fails |
|---|---|
| Refuse or repair the commit | On a table whose `a` is 7 or NULL, `DELETE WHERE a <> 7` must remove nothing, and `DELETE WHERE a IS NULL` must remove the nulls. Both removed the same rows in two files, and their summaries were equal in every field. `deleteWhere` puts the condition nowhere else. So any rule that stops the first also stops the second, which is rightful. |
| Refuse both | Without partitions, the same holds for any dropped file with a null in any column. That would refuse most deletes of old data. |
| A table property | `canDeleteWhere` reads none, not even `write.delete.mode`. |
| Other manifests | If the condition selects whole partitions, Spark decides before it opens one. The removal then goes by each entry's partition, which readers need to be true. |
| Hide the bounds of columns with nulls | Engines could no longer prune by those columns. A file of nulls alone, and a null partition, would still go. |
| A spare spec, and a file that never matches wholly | This would make Spark rewrite files for every delete, also of whole partitions, and every reader would be shown a file that the table does not have. We did not build it. |
| Read the condition from the scan's report | There is no scan if the condition selects whole partitions, and a client need not send reports. |

The fix belongs in `SparkV2Filters`, which adds a test for null to `NOT IN` but not to `<>`. Our runs of `a NOT IN (7, 8)` kept the nulls.

**The second fix.** Each remedy above fails alone, but three work together: spare specs, hidden bounds, and null partitions listed under those specs. [Guards for Spark](../design/spark-guards.md) has the design and its price.

**Cost.** A table has a series of manifests for each mixture of null fields that it holds. That was not measured.

**Tests.** `SparkNullsContract#aDeleteOfOldPartitionsKeepsTheNullOne` failed without the fix. So did `#norDoesItBringBackThatPartitionsDeletedRows` without the rule for delete files. `NullPartitionsTest` covers merged manifests, delete files and 600 mixtures.
`SparkNullsContract#aDeleteByAnyConditionKeepsTheNullPartition` and `#andTheNullsOfAFileWhoseOtherRowsAllMatch` cover the second fix, as does `#generatedStatementsDoWhatTheyDoWithoutIceberg`.
`#withTheManualsSettingEachOfThemKeepsTheNulls` covers the setting.

**Why the server does not check drops under `selects` or `none`.** Without `excludedRules`, `DELETE WHERE a <> 7` then commits a `delete` that drops a file with a NULL. With that line, as in the manual's set-up, `TRUNCATE` or
`DELETE WHERE a IS NULL` drops the same file by the same kind of commit, and no request tells of Spark's settings. The check would refuse those, and any delete of an old day that has a NULL in some column. We ran Spark 4.1 with `selects` on a table that had the partitions NULL and 7.
The wrong `a <> 7` without the line, and the right `a IS NULL` and `id < 5` with it, all dropped the NULL partition's file, and their snapshots had the same summary.
