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
| **Show the rollback only where deletes changed** | Such a snapshot's list always has a delete manifest, which Iceberg's changelog refuses anyway, so no changelog across it turns silent |

**Fix.** `Lineage` gives a restore that changes the delete files the restored snapshot as its parent.
A job that began in between fails with "Cannot determine history". It is all worked out when a table is loaded, so no stored format changed. The reply to
`snapshots=refs` had to show the same parents: the client would otherwise have taken its first step from the unchanged head.

**What the first fix got wrong,** as a second independent tester (a model) showed with stock Spark:

- It gave any native commit that removes a delete file a parent that does not exist. An ordinary overwrite of a file with its deletes then cut off all earlier history: a new stream
  skipped retained appends, and Spark's expiry took them for unreferenced. That part was undone.
- A restore that only revives a data file still let a rewrite land, if our compaction had applied the delete in between. A rewrite's files carry the sequence number that it read at, so
  `Translation` now refuses one if rows were brought back since. That also covers rewrites beside a delete file that is removed by hand.

**Still open,** each with an expected failure in `AncestryTest`:

- A job that only drops a dangling delete file lands after a restore has revived its data file. It walks no history, and its commit tells nothing of what it read.
- An engine's `UPDATE` lands over a delete file that was removed by hand. Its files have new sequence numbers.
- A changelog between two times finds nothing among snapshots that such a restore has undone, as after a rollback in Iceberg. The fix caused this, and stays since losing restored rows is worse.

Next to try for the first two: list an empty position delete file in the snapshot's own manifests, which Iceberg's checks would see, and keep the ancestry a line. That would end the third.

**Cost.** A streaming reader whose position is among the undone snapshots now fails at such a restore, as after a rollback in Iceberg. A load makes one more pass over
the listed snapshots, which was not timed.

**Tests.** `AncestryTest#aRewriteThatAppliedADeleteCannotLandOnItsFileOnceThatIsRestored`, `AncestryTest#aRewriteThatAppliedADeleteCannotLandAfterItWasTakenBack` and `#aRewriteThatSawNoDeleteCannotLandAfterOneCameBack`.
