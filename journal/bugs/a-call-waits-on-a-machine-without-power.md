# A call waited on a machine without power, long after the cluster had healed

**Found by** the full build. `GoneMachineIT` healed in 15.49 s against its limit of 15, in the case where the third node is paused. The logs that were kept show elections about 6 s before the test gave up.

**Cause.** The client allows an attempt 0.5 s of silence, and doubles that each time, so it sends at 0.5, 1.5, 3.5, 7.5 and 15.5 s. While no node is well it tries them in turn, the paused one too.
Only a refusal of the *latest* attempt made it send again. So if the attempt at 7.5 s went to the paused node, and the survivor refused the earlier ones, nobody was asked until 15.5 s.
This is one call beside nine busy loops, with times from its start. The rebooted node is A, the survivor B and the paused node C. Most other writers were served again at 8.6 s.

| s | sent to | answer |
|---|---|---|
| 0.00, 0.50 | B | 503, at 5.02 and 5.33 |
| 1.50 | A | no connection |
| 1.51 | C | none |
| 3.52 | B | 503 at 8.35 |
| 7.52 | A | no connection |
| 7.52 | C | none |
| 15.53 | B | 200 at 15.55 |

The build's own client kept no such trace. We infer the same cause from its 15.49 s. The doubling is older than this release, so the [earlier failures](torture-starves-a-timed-recovery.md) of 15.8 and 16.5 s may have had it too. We had blamed them on a starved start alone.

**Fix.** While the latest attempt is open at a node that is known to be unwell, the call also revisits the nodes that have turned it away. It does so at most every 0.5 s, obeys `Retry-After`, and revisits a node only once for each attempt that has ended there.
The doubling is unchanged, so no more attempts pile up on a slow node than before.

| also considered, and not built | why not |
|---|---|
| Stop doubling, or cap it | An overloaded cluster would get copies of each request at a steady rate. |
| Go on as soon as any node answers a probe | A survivor that is slow, or not yet ready, fails its probes although it would serve the call. |
| Never send to a node that owes an answer | The answer may have been lost with its connection, and that node may be the only one left. |

**Gain.** Two sets of nine writers shared one cluster on six cores, one with revisits and one without, so both met the same reboots. The third node was paused, and the other two rebooted in turn. The nodes had the build's archive of classes.
The times are from a node's start until all of a set's writers had committed again.

| beside | reboots | stolen share of the six cores | without: median and worst, s | with: median and worst, s |
|---|---|---|---|---|
| nothing | 20 | 0 to 36% | 7.6, 10.8 | 5.7, 8.4 |
| six busy loops | 8 | 0 | 10.0, 14.7 | 8.5, 9.5 |
| nine busy loops | 4 | 0 | 12.1, **16.3** | 8.7, 9.0 |

With revisits, the 15 reboots that lost under 20% of the cores to the host took 4.6 to 5.8 s. We aimed at 7.5 s beside busy loops too, and missed that.

**Where the rest goes.** These are seconds from the kill, by the nodes' logs. The later ones grow with the log that a node must replay.

| | idle cores, up to 2% stolen, three reboots | nine busy loops, none stolen, one reboot |
|---|---|---|
| the JVM has started, and is connected | 1.7 to 2.0 | 3.4 |
| the first and the last of 25 groups have replayed their log | 2.5 to 2.8, 3.9 to 4.5 | 4.7, 7.5 |
| the store has caught up | 4.0 to 4.5 | 8.1 |
| the last group has a leader | 4.6 to 5.3 | 8.5 |
| the node's own ports open, which no writer waits for | 4.2 to 5.2 | 9.1 |

A profile of three starts found work, and no timeouts. The main thread took 0.9 s to open the store, 0.5 s to scan the shared log, 0.4 s to build the routes, 0.2 s for the command line and 0.2 s to unpack RocksDB.
Eight threads spent 5.5 s between them on replaying commands, and 0.7 s on opening databases. We left all of that alone. A refusal's `Retry-After` adds up to 1 s at the end.

**What is left.** A start that is starved enough still misses the limit. With the fix and the archive, `GoneMachineIT` healed in 2.7 to 4.3 s, in a run of suites that lost 6% of its cores to the host.
Run alone it has no archive. Beside six busy loops, with nothing stolen, it then took 10.8 to 12.7 s four times, and **failed** with 15.02 s, in the case where the third node is dead.
That node connected 6.6 s after the kill and had replayed its log at 13.7 s, and the last election was at 15.1 s. The client added nothing. Only a start that needs less CPU would cure that.

**Wrong guesses.** We first suspected the [rehearsal of a posted file](../design/fresh-nodes.md#the-child-for-posted-files), which this release put before the ports. But writers go on through the survivor before those open.
A rebooted node does not wait to join, and no dial of the paused node held anything up.

**Tests.** `RestTest#aHungNodeDoesNotKeepACallFromOneThatRefusesItForAWhile`, and `RestTest#whileItWaitsForAHungNodeItStillObeysRetryAfter`. `GoneMachineIT` is unchanged.
