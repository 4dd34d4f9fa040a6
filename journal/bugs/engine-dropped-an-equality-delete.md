# Spark's delete dropped an equality delete that still applied

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** An equality delete on `id` also had a column `v`, with a placeholder of 0, as some writers of change streams send it. It had removed the row `(1, 5)`.
Spark's `DELETE WHERE v = 0` dropped that delete file, and the row came back for every reader.

**Cause.** Manifests showed the statistics of all of the delete file's columns. Iceberg's library judges a delete file by them as it does a data file, though only the key decides what it removes.
Our test found that reads had the same fault: a Java scan for the row's real value skipped the delete file, and so would have returned the row.

**A fix that we rejected.** The server could keep a dropped delete file that still applies, as it does for null partitions. But if no data file matches, the commit looks like a deliberate removal of the delete file. Scans would have stayed wrong too.

**Fix.** Manifests show only the statistics of an equality delete's key. Lists are noted under a new name, so earlier ones are rendered again.

**Cost.** A scan that filters by another column opens more delete files, and PyIceberg's then fails, as it does on any equality delete. We did not measure that.

**Tests.** In `EqualityDeleteBoundsTest`, both cases of `aDeleteByAnotherColumnLeavesIt`, and `aScanByAnotherColumnAppliesIt`, failed without the fix. They use Iceberg's Java library.
