# Tests that counted a second copy, or a slow split's packs

**Found by** a developer (a model), who read the tests of real nodes for exact counts that depend on the machine's speed. None had failed in a whole run, and none is a fault of a node.

## A second copy of a slow call

The Java client sends a second copy beside a call that has been silent for 500 ms, and beside a small write as early as 25 ms. The copy changes nothing, but a node counts it.
Three classes compared such a counter with an exact figure. We paused all three nodes of a cluster during one call, on an overloaded machine, and read the counter:

| class | counter | pause | expected | with the usual client | with one that sends one copy |
|---|---|---|---|---|---|
| `LimitsIT` | the DDL that a new tenant's namespace costs | 0.7 s | 1 | 3 | 1 |
| `PostedFilesIT` | the files kept, after one append | 0.7 s | 1 | 2 | 1 |
| `DirectReadsIT` | the reads declined, after one read | 3 s | 1 | 2 | 1 |

**Fix.** The last two count through `TestCluster#patientClient`, which sends no second copy. The tenant of `LimitsIT` now starts without a namespace, and so has spent nothing. Every figure is still exact.
Allowing a range would have passed a client that makes two calls for one append, which is what `PostedFilesIT` is there to catch.

## Packs that a slow split leaves

`SplitShardsIT` required that a backup after its splits copy no object. Its writers append five times a second during the splits, and a table's 128th buffered file makes a pack, which is a new object.
So does a file that has waited for 300 s. The test would thus fail if the splits took 26 s, or if the second backup came five minutes after the first append.
At a load average of about 300, with slower writers, that backup had 48 objects and copied 24.

**Fix.** It now requires that the second backup has exactly 24 objects which it did not copy, one for each file of the first. Stopping the writers short of a pack would have left a slow split without writes.

**Not fixed.** With its own writers, at that load, the test failed twice before it reached the backup. The shard's leader changed again and again, the splits took 79 and 118 s, and an append gave up after the client's 30 s.
A cluster then needed two minutes just to start. We left that limit as it is.
