# An engine's running job undid a restore

**Found by** an independent tester (a model), on engines, with stock Spark.

**How it showed.** A restore took back a merge-on-read `DELETE` while a Spark `UPDATE` of another row was running. Both succeeded, and the restored rows were
gone again. In the other direction, `rewrite_data_files` revived rows that a restore had just deleted.

**Cause.** A restore was shown as an ordinary child of the head. Iceberg's writers validate by looking through the snapshots since their start for delete
files with a newer sequence number. A delete file that went, or one that came back under its old number, is invisible to that search. The client rebased, and the
server cannot help: a rebased commit does not say where its job began. A native commit that removes a delete file by hand had the same effect.

**Options.**

| option | outcome |
|---|---|
| Show every restore as Iceberg's rollback: a child of the restored snapshot | The first plan. Reading `oldestAncestorAfter` showed that a changelog from a time just before the restore would then omit it in silence, where today it is right |
| Show the affected data files as deleted and added again | A rewrite checks only that the paths are still there, and they are |
| Refuse commits whose files are older than the restore | A job can plan before the restore and write after it |
| Show the rollback only where deletes changed | Such a snapshot's list always has a delete manifest, which Iceberg's changelog refuses anyway, so no changelog across it turns silent |

**The first fix.** `Lineage` gave a restore that changes the delete files the restored snapshot as its parent.
A job that began in between failed with "Cannot determine history". The reply to
`snapshots=refs` had to show the same parents: the client would otherwise have taken its first step from the unchanged head.

**What the first fix got wrong,** as a second independent tester (a model) showed with stock Spark:

- It gave any native commit that removes a delete file a parent that does not exist. An ordinary overwrite of a file with its deletes then cut off all earlier history: a new stream
  skipped retained appends, and Spark's expiry took them for unreferenced. That part was undone.
- A restore that only revives a data file still let a rewrite land, if our compaction had applied the delete in between. A rewrite's files carry the sequence number that it read at, so
  `Translation` now refuses one if rows were brought back since. That also covers rewrites beside a delete file that is removed by hand.

It left three cases open. An engine's `UPDATE` landed over a delete file that was removed by hand. A job that only drops a dangling delete file walks no history, and landed after a restore had
revived its data file. And the rollback itself made a changelog between two times omit the undone snapshots, and made an engine's expiry name snapshots out of order, which gets 400.

**The second fix** makes the ancestry a line again, and shows Iceberg's checks what they look for. `ConflictMarks` finds the data files that stay while their deletes go or come back. The plan was an empty position
delete file, and Iceberg's source showed three faults in it before anything ran:

- A job's filter rules out a file with no rows. So the mark has one row, which names no file.
- Spark's merge-on-read `DELETE` looks for no new deletes at all, yet copies a file's earlier deletes into its own. It does look for removed data files, so the affected files are shown as removed too, beside their live entries.
- An equality delete with no partition reaches every partition, so the partitions are those of the affected data files, and not those of the deletes.

We first listed the one stored file in every partition. The model test refused a path that is listed twice, as the specification does, so it has a name for each. An extra snapshot that only checks would walk through
was not built: the usual query for a table's latest snapshot could have picked it.

The dangling delete needs no history. `DroppedDeletes` refuses a rewrite that leaves fewer deleted rows, if a data file stays that a dropped delete applies to. That is exact for a delete file that names one data file.
One for a whole partition may have nothing for a file, and Spark drops such files after every rewrite, so it counts only against a file that a restore revived. Once the snapshot that added a file has expired, a native rewrite's file counts too.

**The third fix.** A job under snapshot isolation still landed if its data file and deletes were compacted and then restored to before those deletes, all while it ran. That restore changes no delete file.
[Some rewrites](rewrite-without-a-number-undoes-a-restore.md) and [Spark's `DELETE`](spark-delete-undoes-a-removed-delete-file.md) got through as well. There is now one rule: a snapshot marks each
data file whose deletes may differ from those that an earlier snapshot gave it, unless a new delete file shows that. The server no longer guesses where a rewrite began.

Marking every revived file would make Iceberg refuse every changelog across a restore. But a restore already reads all the removals since its snapshot, so it notes whether any delete file was among
them or its own. Only then are its revived files marked, and a table that has no delete files never gets marks. The note is for the whole restore, so it may mark a file that had no deletes. That
fails only jobs that began before the restore, and a changelog across it. It is one new field of the snapshot. Restores from before it have none.

The restore sees only removals that are still on record. A job's load holds its snapshot for 25 hours, which keeps the record, and a job whose history has expired fails by itself. That leaves a job that has outlived
its hold, and began at exactly the parent of the oldest listed snapshot. `AncestryTest#aRewriteThatOutlivedItsHoldCannotUndoARestoreEither` later showed that it landed. So a restore now also looks at the oldest snapshot's count of removed delete files, at the cost of one read.

**A lead that was wrong.** `FileConflicts` refuses a commit for rows that came back only if it has exactly one snapshot. But the check runs only if `read_snapshot_id` is behind the head. Only the native commit route and
compaction set that field, and both send one snapshot. An engine's transaction names the head as its base, and `AncestryTest` shows that the marks stop it.

**Cost.** The rendering of a native commit or restore that changes delete files lists the partitions of those files, and so does the check of such a rewrite. Neither was timed. Engines' metadata tables show the marks
in that one snapshot. After a restore, a rewrite of a partition's delete file can be refused in vain until the revived file is rewritten.

**Tests.** `AncestryTest`, for each kind of delete file, and `SparkIT#aRunningJobCannotUndoARestore`. `readsAndChangesATableThatWasRestoredOverADelete` has Spark and Trino read a snapshot with marks.
