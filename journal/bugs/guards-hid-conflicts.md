# The guards for Spark hid conflicts in a null partition

**Who found it.** The guards' author, by reading Iceberg's code. No release had it.

**How it showed.** A serializable dynamic overwrite replaced a null partition although rows had been added to it, or deleted from it, since the job began. `validateAppendOnly` did not stop it either.
A rewrite that began while a null partition had an equality delete, and committed after that delete had gone, missed a new position delete. It also missed the removal itself.

**Cause.** Iceberg matches these conflicts by spec id and partition. The [guards](../design/spark-guards.md) listed the partition under a void spec, while the job looked under the true one.

**Fix.** The overwrite gets one 409, and its retry is shown plain lists, on which its own checks work. A relisted manifest now keeps its ranges, so Iceberg does not look in it for a file of the true spec.
The rewrite then fails with `Missing required files to delete`.

The server knows a retry by the manifests that it has kept, and by the cookie only if it has kept none. At first the cookie said only that some retry had loaded plain lists.
A second dynamic overwrite of the same client could then pass for that retry, if it replaced every manifest just after the null partition was emptied. It landed over a conflicting delete.
Now the cookie names the refused snapshot, whose id Iceberg keeps across retries. The refusal and the load are two cookies, so that a late reply to another thread's load cannot bring back a refusal that the retry's own load has cleared.
We also weighed naming plain lists in every load until the retry lands. That is simpler, but a retry that fails its own checks never comes back, and the client's other jobs would stay unguarded.
`SparkGuardsTest#soDoTheyWhileAnotherOverwriteOfTheSameClientRetries` failed before this change.

**Tests.** `SparkGuardsTest#aDynamicOverwritesChecksSeeANullPartition` and `#aRewriteSeesChangedDeletesAfterItsPartitionIsRelisted` failed in all six cases without the fix.
`SparkNullsContract#aSerializableDynamicOverwriteSeesAConflictInANullPartition` uses real Spark and real cookies.
