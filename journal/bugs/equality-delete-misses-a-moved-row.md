# An engine's equality delete missed a row that had moved to another spec

**Found by** a developer (a model), by reading, while [fixing the same for native writers](delete-voided-by-a-refiling.md).

**How it showed.** After a change of partitioning, an engine prepared an equality delete for a row's partition. An update or rewrite then moved the row to the new spec. The delete was acknowledged, and the row stayed.

**Cause.** The shard compares the table's last move with the snapshot that the writer read, and an engine's commit does not say which that was.

**Fix.** `OvertakenDeletes` works out a bound instead. A writer cannot have read anything later than its delete file. Nor did it see the move if it deletes from a former spec's partition in which no file can hold the key.
The commit gets 409 if a later file of another spec may hold the key, and no other delete of the commit reaches that file. Files of appends and of streaming writers do not count while their snapshots are retained.

We weighed applying such a delete to the whole table. That would also delete rows with the same key in other partitions, which Iceberg's rules keep.

**What is left.** A writer that read before the move, and wrote its file after it, sends the same commit as one that deletes a row which stayed. If the old partition still has a file that may hold the key, both land.
A move within one spec, as when compaction refiles the rows of 0.1.0, is not looked for.

**Cost.** In a table with several specs, a commit of equality deletes takes one more read. If rows have ever moved, it also lists its partitions. Neither was timed.
By reading, a Flink job that is refused sends the same files again from its checkpoint, and must be started without that state. Before, it went on and left both versions of the row.

**Tests.** `AncestryTest#anEqualityDeleteThatAMoveToAnotherSpecOvertookIsRefused` and the test after it failed before. `#aDeleteLandsIfItsCommitAlsoReachesTheMovedRows` guards the right use.
`#aWriterThatReadBeforeTheMoveAndWroteAfterItIsRefusedThereToo` is expected to fail.

**What the first fix got wrong,** as an independent tester (a model) showed with real Flink. It judged by bounds alone, so a job that wrote only new keys was stopped for good. `KeySearch` now reads the keys before a refusal,
which costs such a commit a scan of up to 50 million rows for each group of deletes. It also passed over a moved row whose file had been rewritten again. And the manual advised restarting the job before the older files were rewritten,
which doubles keys. `MovedRowsIT` covers the first two, and was not run before this change.

**Closing most of what was left.** The two writers send the same commit, but not the same keys. Any delete under a former spec is now refused if the search finds a live row in another spec that has its key and belongs to its partition.
So a Flink job that runs through a change of partitioning stops at the first moved key, where it used to double it. Each of its commits may scan up to 50 million moved rows. If there are more, or they are not Parquet, the commit lands as before,
since a refusal would stop jobs that do no harm. The expected failure stays for that case. The search now also passes over rows that have been deleted. `MovedRowsIT#alsoIfOtherRowsStayInItsPartition` failed before.
