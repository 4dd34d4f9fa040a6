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

A commit is compared with the parent's list of the sender's own series, by path. So hidden bounds never reach the catalog's rows, and PyIceberg is shown what it always was.
That matters, because [hiding bounds from PyIceberg lost rows](../bugs/pyiceberg-delete-drops-a-file-with-a-null.md).

## Weighed by reading Iceberg's code, and not built

| option | why not |
|---|---|
| One spare spec with no fields | A client reuses its id when it drops its last partition field. Files under it lose their other partition values, and their equality deletes apply to the whole table. |
| Copy each manifest as it is read | Java trusts the length in the list, so a node would have to copy every manifest before it could serve the list. |
| An extra file that never matches as a whole | It must claim a row to be planned, which spoils `count(*)`. Every overwrite by a filter would fail on it. |
| Refuse every drop of a null partition | `DELETE WHERE a IS NULL` could never run. It is kept for the few partitions that cannot be relisted. |

## What we got wrong

- **Equality deletes under a wholly void spec apply everywhere.** So a wholly null partition that has any keeps its true spec. A job that planned before the first such delete then misses it in its check for conflicts.
  We reasoned that the job would fail to find its file. `SparkGuardsTest` showed that it committed, since Iceberg trusts a manifest whose path it has seen. A relisted manifest now has another name.
- **Trino 476 fails on a wholly void spec** with `No partition data for partitioned table`, and cannot send a header. `AllEnginesIT` found it. A client with Iceberg 1.10 or older that asks for vended credentials now gets no guards.
  An older Spark that sends that header must ask for them.
- **Flink 2.1 fails on such a spec too,** when it serializes a split, so the manual gives it the header. A copy with no fields should suit both engines. We have not built it:
  the server would also have to translate that copy's id when a client reuses it for an unpartitioned table.
- **A dynamic overwrite looks for files under the true spec,** so it would have kept the old rows of a null partition. The server removes them. It cannot know of the client's optional checks for conflicts, or of `validateAppendOnly`, so those miss that partition.
- **A program may remove a file by the object that it once appended.** Relisted manifests have no ranges, so Iceberg opens them and finds the file by its path.

By reading, one gap is left. A job that planned while a null partition had its true spec, and commits once it is relisted, does not see a position delete that came meanwhile and names several data files.
That takes a job that spans the upgrade, or the removal of the partition's last equality delete.

## Evidence

`NullsWorkload` compares generated selects and deletes with Spark's own SQL over literals. It mixes in updates and three kinds of rewrite, and reads the result with our own client.
In one long run, four layouts each passed 120 selects and 120 deletes. The fifth stopped early, where Iceberg threw on `LIKE` beside a null partition in a reader's plain manifests.
That is a fault of its own, which the manual now lists. With the guards off, three of the five layouts went wrong within six rounds.

## The price

A table that is read both with and without `all` is rendered and stored twice. Guarded scans cannot prune by columns with nulls, and `count(*)` by partition reads files. None of these was timed.
A static overwrite fails aloud beside a null partition. We found no way round that: whatever lets Iceberg rule a file out for `a = 1` also lets it drop that file for `a <> 1`.
