# A fast clock put a lone node's shards in the future

**Found by** a review of the code (by a model), after an independent tester had shown [the same kind of fault](fast-clock-stopped-erasure.md) in the store.

**How it showed.** We ran a real node of 0.4.0 for half a minute with its clock 30 days ahead, and then with the right time. Events, commits, new namespaces and SQL then all got 410 for a fresh UUIDv7 key.
A sweep in that time also fences off every upload until the real time has caught up.

**Cause.** A shard's wall time never went back, and is checked only against the other replicas' clocks. A cluster of one node has nothing to check against.

We rejected these fixes on paper.

| option | why not |
|---|---|
| Bound the forward steps | A node that was simply off for a month looks the same. Its snapshots would then be dated weeks back. |
| Just let the time step back | While it is ahead, keys are forgotten because they would be refused as too old. After the step back, a resend of one would land twice. |
| Remember the newest forgotten key, and take any later one | A client on the same machine dates its keys by the same fast clock, so that record would be in the future too. |
| Lower the fence | An upload's receipt could then name a file that the sweep has deleted. |

**Fix.** A group of one follows a jump of over a day at once, but doubts it for three days of log time. If the clock goes back by over a day meanwhile, so does the group's time. Keys are forgotten, and fences raised, only by the *sure* time,
which leaves out what is doubted and never goes back. So a forgotten key is refused for good, and no fence has to be lowered. A key from the fast clock is kept until the real time has passed its date.

**Cost.** A real outage looks the same. After one, a lone node keeps dated keys for longer by the outage's length, and sweeps orphans by a time that lags for three days, or for up to six after several outages.

**A first form went too far.** It doubted every jump of over five minutes. An independent tester (a model) showed that after a night's outage, a clock that was an hour slow then backdated a snapshot and revived a rotated secret,
and that orphans outlived a short grace. So the least jump is now a day. The same can still follow a longer outage and a clock that is days slow, whose readings are exactly those of a fast clock that is corrected.
A lead of under a day is not taken back, and ends by itself within that day.

That tester also found that a copied directory which first starts under the fast clock records that date as its rebuild's, so keyed SQL writes get 500 until then. We left it, with no test, since lowering the date could let a lost write run twice.

**What remains.** A clock that was fast when the shard was founded, or for over three days of running, is believed for good. Doubting a new shard's whole time would leave it no time to sweep by.
A table that was written under the fast clock keeps that date for its later snapshots, since the search by time and Iceberg's library both need their dates to rise. Each has a test that is expected to fail.

**Tests.** `LoneClockTest`, whose first case was the expected failure, and `CorrectedClockTest`, which also resends every key after each of 120 random steps of the clock.
On the real node, the fresh keys and an upload now succeed, and resends from before and during the jump add no row.
