# Spark's DELETE undoes a commit that removed a delete file

**Found by** an independent tester (a model), on [the conflict marks](bug-engine-undoes-restore.md), with stock Spark.

**How it shows.** A native commit with the operation `delete` removed a position delete file, and so brought two rows back. Spark's merge-on-read `DELETE` of another row of that
data file was running. Both succeeded, and the two rows were gone again. The job is refused if the same commit is called an `overwrite`, and so are `UPDATE`, `MERGE` and the rewrites in either case.

**Cause.** That `DELETE` copies a file's earlier deletes into its own, and looks only for removed data files. The marks show the file as removed, but for a `DELETE` Iceberg
looks only in snapshots that are an `overwrite` or a `replace`. The snapshot is shown with the operation that its commit gave. The test of the marks took the delete back with a restore, which is an `overwrite`.

**It is still open,** and no fix was tried. Engines could be shown such a snapshot as an `overwrite`.

**Test.** `AncestryTest#norAfterACommitThatIsCalledADeleteTookItBack` is expected to fail.
