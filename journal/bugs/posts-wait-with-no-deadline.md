# Posts wait with no deadline, and run after their clients have left

**Found by** an independent tester (a model), as two leads from a test of load.

**How it showed.** We sent 600 files of one row at once to a table of 10,000 columns, on one node of 0.4.0 with a heap of 1 GB, and hung up after 6 s. Twelve seconds later the node was still working
through them, and held 9.7 MB of their requests. One event for each of 300 such tables ended the node with `OutOfMemoryError`.

**Cause.** A post waited for an encoder, or in its table's lane, for as long as that took, and no queue knew whether its client was still there. Each waiting post also kept its table's layout, of 5 MB here,
which no budget counted once the cache had dropped it.

**Fix.** A request carries a `Patience`. A waiting post gets 429 after 60 s, or after 2 s if its client has left. Other requests of that port are dropped in the second case too, when their turn comes.
The 2 s keep a client that sends and closes at once working. `HeldLayouts` charges each layout once to its tenant, and a batch's index of columns is made only when it has an encoder.
With the fix, the first case left nothing waiting after 4 s. In the second the node lived, 26 posts landed and 274 got 429.

The same patience ends 12 s into a planned stop, so a post that [would be cut off](a-planned-stop-cuts-off-a-post.md) gets 429 instead. That was not run with a real rewrite.

**Cost.** A client that never resends can get 429 where it used to wait for minutes. One tenant can post to only 26 tables of 10,000 columns at once on a node. A post that needs the last 3 s of a stop is refused.

**Tests.** `EncodersTest#aTaskThatMayWaitNoLongerIsRefusedAndKeepsNoPlace` and `#aRunningTaskIsRefusedBeforeAStopCutsItOff`, `BatchingTest#aWaitingPostWhoseClientHasLeftIsDroppedUnlessItWasSentAgain` and
`#waitingPostsPayOnceForEachLayoutThatTheyKeep`, and `ConnectionTest#aRequestStopsWaitingOnceItsClientHasLeft` and `#andOneThatWouldOutlastTheStopIsRefusedInTime`. They use the new classes, so they were not run on the old code.
