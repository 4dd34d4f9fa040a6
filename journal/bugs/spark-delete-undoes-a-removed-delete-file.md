# Spark's DELETE undoes a commit that removed a delete file

**Found by** an independent tester (a model), on [the conflict marks](engine-undoes-restore.md), with stock Spark.

**How it shows.** A native commit with the operation `delete` removed a position delete file, and so brought two rows back. Spark's merge-on-read `DELETE` of another row of that
data file was running. Both succeeded, and the two rows were gone again. The job is refused if the same commit is called an `overwrite`, and so are `UPDATE`, `MERGE` and the rewrites in either case.

**Cause.** That `DELETE` copies a file's earlier deletes into its own, and looks only for removed data files. The marks show the file as removed, but for a `DELETE` Iceberg
looks only in snapshots that are an `overwrite` or a `replace`. The snapshot is shown with the operation that its commit gave. The test of the marks took the delete back with a restore, which is an `overwrite`.

**Fix.** Engines are shown every snapshot that may have marks as an `overwrite`. The native routes still give the commit's own operation.

An engine's own commit could take a delete back too, with `RowDelta.removeDeletes`, and had no marks at all. An engine's `overwrite` that leaves fewer deleted rows now gets them.
Its appends and deletes do not, since Iceberg's writers drop dangling delete files in those by themselves.

**Cost.** A snapshot's totals do not say whether its delete files went with their data files. So a native `delete` that removes both is shown as an `overwrite` too, and a stream that skips only deletes stops at it.
The rendering of an engine's `overwrite` that drops a partition's delete file lists that partition. That was not timed.

**Tests.** `AncestryTest#norAfterACommitThatIsCalledADeleteTookItBack` and `#norAfterAnEngineTookItBack`. Both failed before the fix.
