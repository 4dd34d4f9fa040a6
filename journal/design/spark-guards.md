# Guards for Spark

## The problem

With default settings, Spark 4.1 [deleted rows whose column was NULL](../bugs/delete-took-the-null-partition.md) and [selected them](../bugs/spark-select-misjudges-partitions.md).
Iceberg 1.12 takes a null to be unequal to any constant, and Spark asks it in three places whether rows need testing:

1. whether the condition selects whole partitions in every spec;
2. for a delete, whether each file's partition matches as a whole;
3. if not, whether its statistics do.

The commit carries no condition, so the server cannot judge it afterwards. It can only arrange that all three answers are "no" wherever a null is involved.
An independent tester (a model) emulated that with table properties and spec changes, and 12 deletes of 12 were right.

## What was built

| question | answer |
|---|---|
| 1 | Each spec is listed with copies in which some fields are `void`. |
| 2 | A manifest of null partitions is listed under the copy in which exactly those fields are void. |
| 3 | A second series of manifests has no bounds for a column with a null, and no value count if all its values are null. |

A void field's value is null, so a partition has the same values under both specs. A position delete that Spark writes under a copy maps back by its id alone, and the other fields still prune.
The ids are negative, so clients go on numbering new specs rightly. The number of copies doubles with each field, which is why only specs of up to five fields get them all.

A commit is compared, by path, with the parent's list of the series whose manifests it has kept. So hidden bounds never reach the catalog's rows, and PyIceberg is shown what it always was.
That matters, because [hiding bounds from PyIceberg lost rows](../bugs/pyiceberg-delete-drops-a-file-with-a-null.md).

## Who is given which list

The first version gave these lists to every Java client that may write, because the catalog cannot tell Spark from the others. That broke Flink, Trino and any program that deletes by a filter.
Storage can tell them apart: the AWS SDK puts the version of any Scala on its class path into its `User-Agent` (seen in 2.29 and 2.54). A list is fetched from storage, and nothing records its length, so one name can have three contents.

| the reader of a guarded list | what it gets |
|---|---|
| The Java SDK without Scala | The plain list. |
| Scala 2.12, as in Flink's distribution | Guarded manifests under their true specs. The hidden bounds still protect a Spark 3. |
| Anything else | Guarded manifests under void specs. |

That is a guess, so a wrong one must be loud. Spark's delete copies each entry that it drops into a manifest of its own, with the spec and the statistics that it saw.
The server reads those entries, and refuses the delete if one shows a null that the guards would have hidden.

## Weighed by reading Iceberg's code, and not built

| option | why not |
|---|---|
| One spare spec with no fields | A client reuses its id when it drops its last partition field. Files under it lose their other partition values, and their equality deletes apply to the whole table. |
| A copy with no fields, for wholly null partitions | Flink could read it. But a Java program that reads a partition value by position would fail, and deletes by a filter would still fail. |
| A `bucket[1]` field in the place of `void`, so that a static overwrite can rule the file out | `IS NULL` finds the file only if the field's value is null, and then `<>` matches it too. |
| Copy each manifest as it is read | Java trusts the length in the list, so a node would have to copy every manifest before it could serve the list. |
| An extra file that never matches as a whole | It must claim a row to be planned, which spoils `count(*)`. Every overwrite by a filter would fail on it. |
| Refuse every drop of a null partition | `DELETE WHERE a IS NULL` could never run. It is kept for the few partitions that cannot be relisted. |

## What we got wrong

- **Equality deletes under a wholly void spec apply everywhere.** So a wholly null partition that has any keeps its true spec. A job that planned before the first such delete then misses it in its check for conflicts.
  We reasoned that the job would fail to find its file. `SparkGuardsTest` showed that it committed, since Iceberg trusts a manifest whose path it has seen. A relisted manifest now has another name.
- **Trino 476 and Flink 2.1 fail on a file of a wholly void spec,** with `No partition data for partitioned table` and `Invalid partition data`. `AllEnginesIT` found both.
  We first recognised Trino by its version of Iceberg and gave Flink a header. The `User-Agent` replaced both.
- **A dynamic overwrite looks for files and conflicts under the true spec.** We first had the server remove the files that it missed, which [skipped the client's checks](../bugs/guards-hid-conflicts.md).
  Only the client knows which checks it was asked for, and refusing every such overwrite would break a common job. So the server refuses it once, and a cookie makes the retry's load name plain lists.
- **Relisted manifests had no ranges,** so that a program could remove a file by the object that it once appended. That let a rewrite that planned under the true spec commit without seeing new deletes, and Spark's `manifests` table threw on it.
  We began to list conflict marks under both specs, and dropped that when keeping the ranges cured both. A Scala program's delete or overwrite now takes the same retry.
- **Spark's executors can take the specs from the metadata file,** which had no void ones, so `remove-dangling-deletes` threw. An independent tester (a model) found this and the `manifests` fault. A guarded load of a partitioned table now names a file that has them.

## Evidence

`NullsWorkload` compares generated selects and deletes with Spark's own SQL over literals. It mixes in updates and three kinds of rewrite, and reads the result with our own client.
In one long run, four layouts each passed 120 selects and 120 deletes. The fifth stopped early, where Iceberg threw on `LIKE` beside a null partition in a reader's plain manifests.
That is a fault of its own, which the manual now lists. With the guards off, three of the five layouts went wrong within six rounds.

## The price

A table that both a guarded Spark and another engine read is rendered and stored twice. Guarded scans cannot prune by columns with nulls, and `count(*)` by partition reads files. None of these was timed.
A static overwrite fails aloud beside a null partition. We found no way round that: whatever lets Iceberg rule a file out for `a = 1` also lets it drop that file for `a <> 1`.
