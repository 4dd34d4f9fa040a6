# After a rebuild, an open SELECT failed with the error of a write

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Shard 1 was rebuilt from a copy in which a `SELECT` was running. The query then failed with 500, "a write may or may not have landed", though the manual says that a read goes on.

**Cause.** The run that the rebuild lost had finished and released its pins. The copy's checkpoint still named them, so the rerun failed. The ledger cannot tell a read from a write, and made every failure of such a query a 500.

**Fix.** A read that was open at a rebuild starts over once, on new snapshots, if it finds a pin gone. A worker also tells the ledger when a statement that failed is no write, and that failure is then reported as it is.

**What remains.** The ledger still gives the 500 if it ends such a read itself: on a cancel, at the deadline, or after four lost workers.

**Tests.** `WorkerTest#aReadWhosePinsALostRunReleasedStartsOverAfterARebuild` and `#afterARebuildOnlyAWritesFailureIsUnknown` failed before the fix. `#butWithoutARebuildItKeepsToItsSnapshots` guards the other side.
In the tester's case on five real nodes, the `SELECT` now finishes.
