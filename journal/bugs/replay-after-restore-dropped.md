# A streaming job that was put back with its table dropped a batch

**Found by** an independent tester (a model), on engines, with stock Spark.

**How it showed.** A table was restored to batch 0, and the job's checkpoint was put back to match. The job ran batch 1 again, took it for committed, and wrote nothing.

**Cause.** A writer finds its last commit by walking parents and reading summaries. The undone snapshots were still the restore's ancestors, with their markers.

**Fix.** Taking them out of the ancestry would have spoiled changelogs ([the other restore bug](engine-undoes-restore.md) says how). So they stay, and lose the
summary keys that name the writer. A restore that goes forward again brings the keys back. That alone was not enough: once the snapshots had expired, the
remembered marker came back as a stand-in. So a restore also marks the shard's markers as undone, gated on the command's rules.

**What the first fix got wrong,** as a second independent tester (a model) showed. It deleted those markers, so after a restore forward again and expiry the job wrote a batch twice. Each now records
which restore undid it, and counts again when a snapshot from before that restore comes back. It also took a restore of the empty table, snapshot 0, for no restore.

**What it does not do.** If a writer's last commit was undone and the one before had expired, it found none. That was [fixed later](stream-repeats-a-batch-after-a-restore.md).

**Cost.** One more row read for each restore.

**Tests.** `ShownHistoryTest#aCommitThatARestoreBroughtBackIsRememberedPastExpiry`, `#aRestoreOfTheEmptyTableUndoesEveryWritersCommits`, `ShownHistoryTest#aStreamingWriterFindsItsLastCommitThatNoRestoreUndid` and `#anUndoneCommitGetsNoStandIn`.
