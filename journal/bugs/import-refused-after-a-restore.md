# After a restore, lost rows counted as already imported

**Found by** an independent tester (a model).

**How it showed.** An import that had followed the last backup was run again on the restored cluster. It was refused as "already imported", though the table lacked its rows.

**Cause.** The import's log goes by the table's UUID, which a restore keeps.

**Fix.** The command ignores the logged snapshots whose ids the table has skipped.

**Cost.** One more request for each import.

**Test.** `BackupIT#aBackupUnderWritesSurvivesANodesDeathAndRestoresExactly` now repeats such an import, and failed before the fix.

**What another tester then found.** An import that had been rehearsed on a restored cluster was refused on the original, so the command now also ignores logged snapshots above the table's head.
An import that had been cut off after the last backup could not be run again on the restored cluster, since it took the skipped ids for expired snapshots. It now steps over them. The same test has both cases, which were seen to fail only in the tester's scripts.
