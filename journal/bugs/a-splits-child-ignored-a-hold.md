# A split's child could ignore a backup's hold

**Found by** reading. A test then showed it: the child offered the collector two files that the hold should have kept.

**Cause.** A hold went to each shard by its number. A child that does not serve yet ignores such commands, since it copies its parent's holds. But the parent notes changes only until its handover.
A hold that came between the handover and serving was in neither place, until the next renewal 15 s later. Nothing was lost, since a backup that misses a file takes new checkpoints.

**Fix.** Holds and releases go the way that a tenant's deletion does. They start at the parent, and go on to each child that its reply names, once that child serves.

**The same kind.** Pauses of drops are also sent by number, but only a tenant's home is asked about them, and a child is no home.

**Test.** `ShardSplitTest#soDoesOneThatComesBetweenTheHandoverAndServing`. Its first form passed without the fix, because it asked the parent, which shows nothing of tables that it has given away.
