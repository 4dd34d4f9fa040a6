# An equality delete missed the rows that compaction had just refiled

**Found by** a developer (a model), by reading, while making compaction [refile the rows](rows-filed-in-the-other-era.md) that 0.1.0 had misfiled.

**How it showed.** A writer read a table, and prepared an equality delete for the partition in which it saw a misfiled row. Compaction then moved the row to its own partition.
The delete landed with its `read-snapshot-id`, and missed the row. So did a delete for the new partition that was overtaken by a restore of the misfiled file.

**Cause.** The shard refuses an equality delete if rows [may have moved](delete-voided-by-a-new-spec.md) since it was prepared, but it noted only moves to another spec. A refiling stays in its spec.

**Fix.** Compaction's commit says that it refiles rows, and the shard notes that as a move. In a table that has had a move, a restore counts as one too. The writer gets 409, and reads again.
Only new commands have the field, so logged ones keep their outcomes.

**What it does not cover.** An Iceberg engine's commit does not say what it read, and its client sends it again on the new head. Flink works a row's partition out from its values, so by reading, its deletes go where the row is after the move.
An engine's delete that a move to another spec overtook did land and miss its row. Most such deletes are [now refused](equality-delete-misses-a-moved-row.md).
We weighed refusing deletes under a spec that rows have left, or those written before a move, and built neither. Flink sends the same files again from its checkpoint, so either rule would stop a job for good, even if none of its rows had moved.
A writer that must notice an `UPDATE` of a partition column gives `unedited-since`.

**Cost.** Commands have one more field. A partition's equality delete that a refiling overtakes gets 409 even if it is for other rows.

**Tests.** `RefilingTest#aDeleteThatTheMoveOvertookIsRefused` and `#soIsOneThatARestoreOfTheMisfiledRowsOvertook` failed without the fix. They run the real shard's rules and compaction in one process. We did not run it on a cluster.
