# A store call's last attempt hid the reason, and three tests depended on time

**Found by** reading the tests that start no node, and by running them with injected delays: a pause of up to 250 ms after a thread woke another or was woken,
stalls of one thread or of the whole JVM for up to 1.5 s, and a shifted wall clock.

**Cause.** A store call tries again until its time is up, and reported only its last attempt. That attempt may have as little as 100 ms,
so one short stall turned "the disk is full" into "no answer". `DiskUseTest` failed so in two of its four runs with stalls or pauses.

**Fix.** If the last attempt ran out of time, the message also gives the reason before it. Giving only the earlier reason would have hidden a node that then hung.

**Test.** `DeadlineTest`. With 300 ms added to each look-up, `DiskUseTest#aFullNodeAndOneCopyServeReadsWhileTheThirdIsDead` failed without the fix and passed with it.

## The tests that were wrong

| test | what it depended on | how that was shown | now |
|---|---|---|---|
| `RowExpiryTest` | It began at the real time, and let 4 h 21 min pass in which no midnight was to come. | It failed with the clock at 20:30 and at 23:50 UTC. | It begins at noon. |
| `RelayTest`, three cases | A repair that found a vote in a feed could outbid the relay. | They failed with the relay's answers 200 or 600 ms late. | Feeds are refused meanwhile. |
| `ReplicationTest#anyNodeReachesEveryLeaderAndLeadersAreSpread` | A first leader that stalled was replaced for good. | It failed three times of three with one node's loops held for 2 s. | Its leaders have no timeout to speak of. |

## What was left

- `S3ConnectionTest#aSlowStoreHoldsTheUploadBackWithoutTimingItOut` fails if its sender stalls for a whole second, which is the limit that it tests.
- `NettyTransportTest#bytesWaitingForAStuckPeerAreBounded` lost its connection twice when only the first compiler ran. Signing 128 MB then probably outlasts the 5 s of silence. It passed 28 times of 28 with both compilers.
- Tests of replication that name their leader would mostly fail if that leader alone stalled for a second.
- With a load average near 300 on 32 cores, the first puts of `DiskUseTest`, `LastCopyTest` and `MovesTest` ran out of their 10 s or 2 s with no answer. Whether cores or the disk were lacking was not measured.
- Under that load, `BulkDeleteTest#countsNoVoteFromAnotherEpoch` failed in two of three runs: once before the fix, when no node answered within its 300 ms, and once after it, in a later call of 10 s.
