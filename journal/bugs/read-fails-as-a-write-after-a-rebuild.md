# After a rebuild, an open SELECT failed with the error of a write

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Shard 1 was rebuilt from a copy in which a `SELECT` was running. The query then failed with 500, "a write may or may not have landed", though the manual says that a read goes on.

**Cause.** The run that the rebuild lost had finished and released its pins. The copy's checkpoint still named them, so the rerun failed. The ledger cannot tell a read from a write, and made every failure of such a query a 500.

**Fix.** A read that was open at a rebuild starts over once, on new snapshots, if it finds a pin gone. A worker also tells the ledger when a statement that failed is no write, and that failure is then reported as it is.

That left the ends that the ledger makes itself: a cancel, the deadline, and four lost workers. So a submission now says whether its statement only reads, and the ledger keeps any outcome of one that does.

**Long statements.** At first, one of over 16,384 characters was not read at its submission, since its tokens take many times its size and no slot bounds the submissions. Such a read still got the 500 at those three ends.
A node now reads long statements one at a time, which bounds that memory too. `WorkerTest#aLongReadThatIsCancelledAfterARebuildSaysSoToo` failed before.

**Tests.** `WorkerTest#aReadWhosePinsALostRunReleasedStartsOverAfterARebuild` and `#afterARebuildOnlyAWritesFailureIsUnknown` failed before the fix. `#butWithoutARebuildItKeepsToItsSnapshots` guards the other side.
In the tester's case on five real nodes, the `SELECT` now finishes.
Later, [every rerun came to start over](worker-keeps-queries-that-it-cannot-run.md#two-gaps-in-that-fix) if a pin is gone, and `LateRerunsIT` replaced the first and the last of those tests.

`QueryRoutesTest#afterARebuildOnlyAReadIsKnownToBeCancelled`, `WorkerTest#afterARebuildAReadThatPassesItsDeadlineSaysSo` and `#soDoesOneThatLosesItsLastWorker` failed before the second fix. Its cost, one more pass over each short statement, was not measured.
