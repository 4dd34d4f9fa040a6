# Compaction tidied deletes with another moment's layout

**Found by** an independent tester (a model), on the catalog. A review of the code (by a model) predicted the second symptom.

**How it showed.** An unpartitioned table with an equality delete got its first partition spec while a merge ran, and upserts went
on. Two compaction commits later, 1 of 20 upserted rows was left. With other timing a table-wide delete was dropped, and its row came back.

**Cause.** After a merge, the turn pinned the new head to tidy the delete files, but kept the layout from its start. That layout had
one spec, so the tidier took the unpartitioned files for the whole table. It then merged deletes across the upserts that lay between
them, or saw no file that a delete applied to. Comparing the layout with the snapshot was a method that each caller had to remember, and one of three did not.

**Fix.** `Job`'s constructor is private, and both ways to get a job read the layout themselves and give none if the definition changed
around the pin. `MergeCommit` only ever needed a pin of the head, so it no longer makes a job. Putting the definition's version in
the commit was not tried: every merge on a table that keeps gaining columns would be refused.

**Cost.** Two more reads of the head after a merge in a partition with deletes. Not measured.

**Tests.** `RowDeletesTest.keepsUpsertedRowsWhenTheTableIsFirstPartitionedDuringAMerge` and
`keepsADeleteForAllPartitionsThatArrivesDuringAMergeWithTheFirstPartition`. Both failed before the fix.
