# A backup could lack both forms of a table that was being swapped

**Found by** an earlier review, by reading.

**How it showed.** It never showed on a cluster.

**Cause.** The shards' checkpoints are taken moments apart. One could be from before the new table was built, and another from after the old one was dropped.

**Fix.** A backup marks every shard while it takes its checkpoints, and a drop first waits until its home shard has no mark. Checkpoints that outlast the mark are taken again. Retaking them after every drop instead might never end in a busy cluster.

**What it costs.** One more read for each drop, and a wait of up to ten seconds if a node fails just then. Rows that are moved between two tables by an insert and a delete can still be in neither head, though the older snapshot has them.

**Test.** `CheckpointStepsTest`.
