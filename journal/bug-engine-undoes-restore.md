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
| **Show the rollback only where deletes changed** | Such a snapshot's list always has a delete manifest, which Iceberg's changelog refuses anyway, so nothing that worked turns silent |

**Fix.** `Lineage` gives a snapshot of ours that takes back or brings back delete files the restored snapshot as its parent, or a parent that does not exist.
A job that began in between fails with "Cannot determine history". It is all worked out when a table is loaded, so no stored format changed. The reply to
`snapshots=refs` had to show the same parents: the client would otherwise have taken its first step from the unchanged head.

**Cost.** A streaming reader whose position is among the undone snapshots now fails at such a restore, as after a rollback in Iceberg. A load makes one more pass over
the listed snapshots, which was not timed.

**Tests.** `AncestryTest#aRewriteThatAppliedADeleteCannotLandAfterItWasTakenBack` and `#aRewriteThatSawNoDeleteCannotLandAfterOneCameBack`.
