# Edits that 0.1.0 made counted as none

**Found by** an independent tester (a model), on upgrades.

**How it showed.** A writer read a snapshot, 0.1.0 committed a `MERGE`, and the cluster was upgraded. `T/edits` then saw no overlap, and a
commit with `unedited-since` landed and doubled a key.

**Cause.** The table's last edit is a field that 0.1.0 did not have, and its zero was read as "never edited".

**Fix.** The first new command that reaches a table notes its head, and every snapshot up to that one counts as an edit. Reading the old
snapshots' operations would not do: they may have expired, and nothing tells an append that read the table from a blind one.

**Cost.** One new field in the table's row. A writer that read before the upgrade, and was overtaken by any commit before it, gets 409 once.

**Test.** `ConflictsTest.whatAnEarlierReleaseCommittedMayHaveBeenAnEdit`, which failed before the fix.

The same tester saw `T/files` give the new columns for a snapshot that 0.1.0 had replaced, since that release marked only the replacing
snapshot. The listing now looks for that mark as a restore does, which costs a listing of an earlier snapshot a few more reads.
`HistoryRoutesTest.aSnapshotThatTheFirstReleaseReplacedIsListedWithItsOwnColumns` failed before that.
