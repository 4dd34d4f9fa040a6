# A healthy shard says that it is not keeping up

**Found by** an independent reviewer (a model). Loads and listings got "group N is not keeping up" in bursts of engines, beside idle cores.

**Cause.** A leader refused any query that was 2 s old when it began to run. A query from long work first waits for its tenant's turn on the scheduler, and that wait counted.

**Fix.** Only short queries are refused for their age there. Long ones stay bounded by the bytes that a leader takes.

**Not shown.** Our runs on 14 cores had no such refusal before the fix, so we do not know how many of those on 32 cores had this cause.

**Test.** `ReplicationTest#aQueryThatOnlyWaitedForItsTenantsTurnIsAnswered`.
