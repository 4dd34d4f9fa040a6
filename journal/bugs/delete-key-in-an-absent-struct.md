# SQL and compaction deleted different rows by a key in an absent struct

**Found by** a review of the code (by a model), when row deletes were unified. It had not been run.

**How it showed.** A table is partitioned by `s.k`, and a file does not store that field. For a row whose `s` is null, or that has no
`s` at all, SQL took the key from the partition and deleted the row. The Java client and compaction took it for null, so the row came back with the next merge.

**Cause.** SQL looked a key up by its id alone, and fell back on the partition. It read the row itself in another way, and showed `s` as null.

**Fix.** SQL gives the partition's value only where the struct around the key is not null. That struct's id comes from the delete
file, since the table may have dropped it. The other way out was to invent the struct from the partition in every reader of ours,
but then a merge would have changed what Iceberg's readers see.

**Cost.** None.

**Test.** `DeletesContractIT.aPartitionGivesAKeyOnlyInsideAStructThatTheRowHas`, which failed on SQL's answer before the fix.
