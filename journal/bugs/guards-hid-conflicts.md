# The guards for Spark hid conflicts in a null partition

**Who found it.** The guards' author, by reading Iceberg's code. No release had it.

**How it showed.** A serializable dynamic overwrite replaced a null partition although rows had been added to it, or deleted from it, since the job began. `validateAppendOnly` did not stop it either.
A rewrite that began while a null partition had an equality delete, and committed after that delete had gone, missed a new position delete. It also missed the removal itself.

**Cause.** Iceberg matches these conflicts by spec id and partition. The [guards](../design/spark-guards.md) listed the partition under a void spec, while the job looked under the true one.

**Fix.** The overwrite gets one 409, and its retry is shown plain lists, on which its own checks work. A relisted manifest now keeps its ranges, so Iceberg does not look in it for a file of the true spec.
The rewrite then fails with `Missing required files to delete`.

The server knows a retry by the manifests that it has kept, and by the cookie only if it has kept none. So by reading, one case is left.
One client would have to run two dynamic overwrites of a table at once, with the second replacing every manifest just after the null partition was emptied.

**Tests.** `SparkGuardsTest#aDynamicOverwritesChecksSeeANullPartition` and `#aRewriteSeesChangedDeletesAfterItsPartitionIsRelisted` failed in all six cases without the fix.
`SparkNullsContract#aSerializableDynamicOverwriteSeesAConflictInANullPartition` uses real Spark and real cookies.
