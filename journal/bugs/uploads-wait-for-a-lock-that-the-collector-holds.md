# Uploads wait for a lock of the store that long work holds

**Found by** a developer, in a profile of waits for locks. Both of a node's S3 loops stood for over 100 ms at the `Acceptor`'s lock, and in 35 s those of three nodes waited over a millisecond 767 times.

**Cause.** A node's call to its own store runs on the caller's thread. So long work, such as the collector, made its promises and votes under that lock at a low priority. The profile showed such threads inside those methods, but not who held the lock in each wait.

**Fix.** A virtual thread's own promises and votes go through the relay's thread, which already takes those of other nodes.

**Cost.** One wake-up for each round of such a caller. Small uploads do not pass this way.

**Test.** `PeersTest#longWorkNeverVotesOnItsOwnThread`.
