# A full node and then a dead one stopped all reads

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One node's disk fell below `replication.reserved-bytes`. Twenty seconds later another node died, and every shard refused reads.

**Cause.** A full follower dropped appends with no answer. The leader took it for silent, and recorded it as out after 10 s. The pair that was left needed the dead node.

**Fix.** The follower answers an append that it declines, as it would a heartbeat. The rule that puts a member out is unchanged. The answer has no flow sequence, so
the leader sends again at its usual pace, and not at once.

That alone would have had a cost. A full follower decided by its own connections whether it was needed, and a peer that is back on an empty disk is connected but has no vote.
The group would have waited for room before it could replace that member. So the leader now decides, by which voters answer it, and says so in each append.

**Cost.** One more field in an append. A full follower must catch up before it can stand in. If it lacks the room for all that it missed, the group waits for space or for the other node.

**Tests.** `FullDiskTest#readsGoOnWhenANodeDiesLongAfterAnotherFilled` failed without the fix in both cases, and `#commandsGoOnWhenADiskIsReplacedLongAfterAnotherFilled` in one of two.

## A short pause spent the reserve

**Found by** a reader (a model), and confirmed in the simulation.

**How it showed.** One follower was full, and the other paused for 0.9 s. The full one took every entry that it had missed. Each such pause cost it more of its reserve, though nobody had failed.

**Cause.** The leader asked for the reserve after the same 500 ms of silence after which it refuses commands.

**Fix.** It asks only after 3 s of silence, or once the connection is lost.

**Cost.** If a peer hangs with its connection open, a full follower starts to catch up 2.5 s later. A restart of the peer still spends the reserve, since that cannot be told from its death.

**Test.** `FullDiskTest#aShortPauseOfOneFollowerDoesNotSpendTheReserveOfTheOther` failed without the fix.
