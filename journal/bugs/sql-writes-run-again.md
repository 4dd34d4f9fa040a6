# Finished and cancelled SQL writes ran again after a rebuild or a restored backup

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three statements were open while shard 1's nodes were copied. Two then finished, and one was cancelled. After a rebuild from those copies, an `INSERT`'s row was there twice,
the cancelled one landed, and a `CREATE OR REPLACE TABLE` removed five later rows from a table whose shard had lost nothing.

**Cause.** A rebuild told the tables and the homes, but not the ledger of queries, which offered its open queries again. A change's key is drawn only when it commits, so the table saw a new request.

**Fix.** A rebuild marks every open query. A marked query may read, and may resend a change that it had saved with its key. It is refused a new commit, and any other end becomes a 500, since "changed nothing" could be false.
A backup on rebooted machines has no rebuild. So a node whose disk is unproven has a doubt, until it has reached a leader of the ledger that has none. If the leader itself has one, the open queries are marked.
Nodes ask the leader before each submission, commit, cancel and failure, so no worker can get in first.

Deriving the key from the query's id was considered. It would not stop a cancelled write, and a long query's id is too old for a key. Marking on every reboot would have failed writes whenever one machine restarted.

The other work that a shard takes up again was read, and left alone. Settling a name only follows the table's shard, a tenant's deletion goes by id, and suspensions and retention carry versions.

**Cost.** A power cut of all of shard 1's nodes now fails the open writes with 500, where they used to go on, and only once they have computed their rows. Each query costs one more read of the ledger, and a write three. That was not measured.

**Tests.** `QueryLedgerTest#aWriteThatLandedOrWasCancelledIsNotMadeAgainAfterARebuild`, `#afterARebuildAQueryMayReadOrResendButNeverSaysThatItChangedNothing` and `#norIsAWriteMadeAgainUnderALeaderThatMayBeFromABackup`
fail without the marking. `#aNodeThatRebootsAloneSparesOpenWritesWhenItComesToLead` guards the ordinary reboot. The tester's case passes on five real nodes.

## Three gaps in that fix

**Found by** its author (a model), from the code. A reviewer (a model) showed each in a unit test, and none on real nodes.

**A crash ended the doubt.** A node held it only in memory. If it crashed between the ledger's election and the note, its next start proved the disk current, and it could lead with no doubt.
The empty file `doubt` now stays in the data directory until the doubt is settled. A node that cannot write that file starts all the same, and has the old gap.
`QueryLedgerTest#aNodeThatCrashesBeforeItsDoubtIsNotedStillHasIt` failed without the file.

**A cancelled write could land once.** The copy was made while the write was committing. It then lost a conflict, and was cancelled before its next try. The rebuilt ledger had it sent again, and it landed if
its table's shard had also gone back to before the conflict. No node then knows of the cancel. Now a rebuild, or a backup that is seen to be one, marks the committing queries, and the worker that takes one ends it with 500 unsent.
The cost is that 500, where a resend used to learn the outcome. After a power cut the change is still resent, so the gap stays for volumes that are rolled back block by block, which look the same.
Banning the resend after every such reboot was rejected, since each power cut would then turn the commits that were under way into 500s. `QueryLedgerTest#aCancelledWriteIsNotResentAfterARollbackOfAllVolumes` is expected to fail.
`WorkerTest#aWriteThatLostAConflictAndWasCancelledIsNotSentAgainAfterARebuild` failed before the fix. It was not run on real nodes.

**A resent submission could write twice.** That has [a file of its own](resent-sql-write-lands-twice.md).

## The guard against reboots was removed

**Found by** an independent tester (a model), who cut the power of all nodes during a `MERGE`. It failed with "may or may not have landed", although nothing had been lost.

**Cause.** That was the cost accepted above. A power cut cannot be told from volumes that were all rolled back block by block, so both failed the open writes.

**Fix.** A power cut is a fault that we answer for, and a rollback that leaves no trace is a stated limit. The guard never closed that limit anyway: two of its tests were expected failures.
A backup that is copied file by file is recognised by its log's inode, and counts as a rebuild. So the doubt, its file and its question to the ledger are gone, which also saves one read of the ledger
for each query and three for each write. The command `note_doubt` stays, because a log of 0.3.0 may hold one, and the writes that it failed were reported as failed.

**Tests.** `QueriesIT#aWriteThatIsOpenAtAPowerCutOfAllNodesLandsOnce` fails on 0.3.0 with that message. `QueryLedgerTest#aDoubtThatRelease3LoggedStillFailsTheWritesThatWereOpenThen` guards the replay.
The tests of the doubt and of rolled-back volumes that are named above went with it.
