# A short pause of one node gave its clients status 500

**Found by** `bench mixed`, [in one run of three](../design/intake.md#all-changes-together).

**How it showed.** Eleven commits, five loads and the release of a pin got "group N did not confirm the command", from at least four shards. In an earlier run, a create got "the change landed, but its result cannot be shown".
Nothing was lost, but stock Iceberg clients do not resend a change after a 500.

**Cause.** That run left no logs, so we reproduced the symptom. We stopped each node in turn for 1.3 s during `bench mixed --rate 300`, and 50 commits got status 500, with the same message in the example that the report kept.
A silent leader is replaced after half a second. MicroRaft fails all of a leader's open entries as soon as it hears of a later term, and we reported that as an unknown outcome. But the log tells the former leader the outcome a moment later.
We infer that one node paused in the original run, during which the host kept our cores waiting for 125 s in all. We cannot tell whether the host or the collector paused it.

The create's reply needs a read after the change, and shards were refusing some long reads in that run. One injected refusal gives the same status.

**Fix.**

- A leader that has heard of a later term keeps its open entries. If one is committed, it answers with that entry's results. If a later term is committed at or before the entry's index, the entry can never be applied, so the command goes to the new leader.
  Being cut from this replica's log proves nothing, since another replica could still commit the entry. After 2 s the outcome is unknown, as before.
- A load sends its hold a second time if the first was not confirmed.
- The read for a change's reply is tried twice.

With the same three pauses, no native commit failed.

**What remains.** A command that another node had *forwarded* to the silent leader still gets 500, with the message "the leader did not answer". That struck one engine's commit before the fix, and four in the slower run after it.
The forwarding node knows no index to watch. A resend with the same key is safe. That was [fixed later](forwarded-command-left-in-doubt.md).

**Tests.** `FailoverTest#aCommandThatADeposedLeaderTookIsAppliedOnceByItsSuccessor` and both cases of `BriefFailuresTest` failed before the fix. No test aims at the case in which the entry survives. The simulation's crashes and partitions may reach it.

**The listings that got 410** in the same runs were the benchmark's own fault. Its readers loaded a table, waited up to 20 s for the manifest list, and then listed that snapshot through the native API.
A load's hold serves only Iceberg's routes, and a busy table had made its 1,000 newer snapshots by then. The readers now pin what they list.
