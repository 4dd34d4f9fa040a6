# Planned time travel read NULL for a partition column that had gone

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A table that was partitioned by `region` was replaced by one without that column. With `scan-planning-mode=server`, Spark's `VERSION AS OF 1` gave NULL for every `region`.

**Cause.** Iceberg's Java library parses a task's partition by the present schema, in which that field has no type, so a plan can only send null. Its readers take an identity
partition's value for the column's, and do not read the file.

**Fix.** A plan whose `select` names such a column gets 400, which says to read the manifests. Java always sends `select`. Other columns of that snapshot are still planned.
A credential that may write [now reads the manifests anyway](planned-rewrite-lost-rows.md), and gets the values.

Giving the file under a spec with no fields would make readers look in the file. But a table need not list such a spec, and an imported file need not store the column.

**Cost.** If a new column takes the dropped one's name, a plan that names both it and a snapshot from before the drop is refused, since the request does not tell which column it means.
Spark names the head in every plan, so this lasts for its plain reads until the next commit.

**Test.** `SparkIT#plannedTimeTravelNeverReadsNullForAPartitionColumnThatHasGone`, which failed without the fix.
