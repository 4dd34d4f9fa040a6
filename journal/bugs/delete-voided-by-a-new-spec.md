# A delete by key was acknowledged and deleted nothing

**Found by** an independent tester (a model), with a record of clients' requests.

**How it showed.** After a change of partitioning, a writer prepared an equality delete in an old file's partition. A SQL `UPDATE` of another row
rewrote that file into the new spec. The delete then landed with `read-snapshot-id`, and its row stayed.

**Cause.** An equality delete reaches only its own spec and partition. The opposite order was guarded, since the rewrite would lose the delete, but this one was not.

**Fix.** The table notes the last snapshot that took rows from a partition and added data in another spec. An equality delete for any partition gets 409 if it
read before that, or before the upgrade. Looking through the later removals, as position deletes do, would also refuse upserts that only compaction had overtaken.

**Cost.** One new field in the table's row. While rows are moving between specs, equality deletes for other partitions are refused too.

**Test.** `ConflictsTest.aDeleteByKeyLosesToACommitThatMovedRowsToAnotherSpec`, whose three cases of a move failed before the fix.
