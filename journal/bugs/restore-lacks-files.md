# A restore answered 200 and lacked files

**Found by** two independent testers (models), one on the catalog and one with a record of clients' requests.

**How it showed.** On a table that keeps few snapshots, a restore lost its first race. Its next try either landed without one of the
tag's files, or got 400 for removing a file that its caller never named.

**Cause.** Each try updated the last one's difference from the changes between the two heads. Only the restored snapshot was pinned. An
entry that was added after it and removed after the first try belonged to no held snapshot, so cleanup discarded it, and the list of
changes did not say that it had a hole.

**Fix.** Each try compares the restored snapshot with the head afresh. Entries of the first are pinned and those of the second are live,
so the lists are whole if the head stays, and the commit lands only then. Pinning every head would also have worked, but needs the
difference in memory, which was [another bug](restore-exhausts-the-heap.md). Before it proposes, a try also checks that the head's totals with its changes are the snapshot's.

**Cost.** A retry lists the whole difference again, while writers may be paused. It already staged all of it again. Not measured.

**Test.** `RestoreTest.isExactThoughARemovalThatOvertakesItIsForgottenBeforeItsNextTry`, whose two cases failed before the fix in those two ways.
`RestoreTest.triesAgainIfAListOfChangesHadAHole` is for the check of totals.
