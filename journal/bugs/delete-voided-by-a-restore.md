# A delete by key deleted nothing after a restore

**Found by** an independent tester (a model), with a record of clients' requests.

**How it showed.** A table's partitioning changed and its rows were rewritten. A writer prepared an equality delete in the row's new partition,
and a restore to before the rewrite landed first. The delete got 200 and the row stayed. An upsert left its key there twice.

**Cause.** The [guard against moved rows](delete-voided-by-a-new-spec.md) looks at the specs of the data files that a commit adds, and a restore stated none.
Stating them would not be enough: a restore also moves a row back by removing the position delete and the file that an update added, and then it adds nothing.

**Fix.** On a table that has had more than one spec, an equality delete for a partition also loses to any later commit that brought rows back.

**Cost.** On such a table it gets 409 after a restore, or after a commit other than a replace that removed a delete file, even if no row moved.

**Test.** `ConflictsTest.aDeleteByKeyLosesToARestoreThatMovedRowsToAnotherSpec`. Both ways of moving back failed before the fix.
