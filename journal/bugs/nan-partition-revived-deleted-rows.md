# In a NaN partition, Spark brought deleted rows back

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** On a merge-on-read table that was partitioned by a `double`, Spark deleted one row whose `p` was NaN. There were two ways to get it back.

- A later `DELETE WHERE p > 5` dropped the NaN partition's delete file and kept its data file.
- `SELECT WHERE p > 5` gave the deleted row, and `UPDATE WHERE p > 5` stored it again.

**Cause.** Iceberg's Java library takes a NaN partition for greater than any constant, but a manifest's ranges leave NaN out. So whether it sees a NaN partition's file depends on what else the manifest holds.
In the first case it opened the manifest of deletes and skipped that of the data, and in the second it did the reverse. [The fix for null partitions](delete-took-the-null-partition.md) had taken NaN to be safe.

**Fix.** The range of a manifest of deletes now reaches to infinity if it has a NaN partition, so a scan that reads such a data file also opens its deletes.
The rule that keeps a null partition's dropped deletes now covers NaN too. For NaN it holds even if the commit removes no data file, since the wider range lets the library drop the deletes alone.

We left the ranges of data manifests as they were. Widening them would make every engine's delete by `p > 5` remove the NaN partition, also where the engine holds that NaN is not greater.
Giving NaN manifests of its own would make Spark's `p > 5` miss those rows always.

**What is still open.** Spark's `p > 5` can miss live NaN rows, by ranges and counts that are true. The manual lists that among the engines' faults.

**Cost.** More scans open those manifests, which we did not measure. An engine can take the deletes off a NaN partition's data file only by a restore, or by a commit that also adds delete files.

**Tests.** In `NanDeletesTest`, `#aDeleteByAFilterLeavesTheDeletesOfAFileThatStays`, `#aScanThatReadsTheFileAppliesThem` and `#alsoOfAFloatBeforeAndAfterItIsWidened` failed without the fix.
