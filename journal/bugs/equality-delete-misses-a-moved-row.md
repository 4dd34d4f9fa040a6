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

## One rule in place of the guesses

**Problem.** Two cases still lost a delete: files that were unreadable or over 50 million rows, and a move whose snapshot had expired. In both, the code guessed that the delete was harmless. It had five clues by then:
the delete file's date, the bounds of its own partition, whether its spec was the present one, the partition that a row's values would have, and [the history of moves](moved-rows-judged-by-their-files.md).

**Fix.** Once rows have moved, a commit is refused if a live row with one of its keys would stay in another spec, or if that cannot be read. Only the files of retained appends and streaming writes are passed over, since they hold no copied rows. All five clues are deleted.

| option | why not |
|---|---|
| Keep the history of moves, and refuse only where it has a gap | Every table older than its retention has a gap for good, so that code would serve only young tables. |
| Refuse whether or not rows have moved | It would also stop Flink from doubling a key after a change of spec. But where nothing has moved we can tell that Iceberg's rules give what the writer saw. |
| Refuse without reading keys | It stopped a job that wrote only new keys, as told above. |

**Cost.** A writer that means to delete only the older of two rows with one key, in two specs, is refused once the newer one's file has been rewritten or its snapshot has expired. It can use SQL or a position delete.
Until a table's older files are rewritten, each upsert reads those whose bounds include its keys, and is refused if they have over 50 million rows. Afterwards it costs one empty listing, because `FileScan` can leave a spec out. Nothing was timed.

**Tests.** Both expected failures now pass. Five tests had a delete land where we cannot tell, and now expect the refusal. `MovedRowsIT#upsertsGoOnInTheNewSpecUnlessTheyWouldLeaveAKeyInTheOld` and `AncestryTest#aDeleteNeedsNoSearchOfAppendedFilesOrOnceAllHaveBeenRewritten` guard the ordinary uses.

## Three more ways to move a row

A tester (a model) moved one row in nine ways under three changes of spec, and then committed a delete that had been written before. Two ways lost the delete each time, and reading the code showed a third.

| how the row moved | why it was missed | now |
|---|---|---|
| A delete and an append in one commit, as PyIceberg overwrites | The new file was of an append. | A snapshot is judged with all that share its time. The oldest retained commit is always searched, since its other half may have expired. |
| An overwrite with Flink's keys in its summary | The new file was of a streaming write. | Such a write counts if it removes data files. |
| An equality delete in the old spec, with the row in the new | Only removals and position deletes were noted as moves. | Equality deletes are too, from level 6. |

Snapshots do not say which commit made them, and storing that would not help the existing ones. Two commits in one millisecond pass for one, which can only add a search. A delete and an append in separate commits are still two changes, and the second one's rows are new.
The three tests in `AncestryTest` failed before.
