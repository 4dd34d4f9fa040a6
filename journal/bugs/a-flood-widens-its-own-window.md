# A flood of commits widens the window that should hold it

**Found by** the developers' own benchmark, `bench overload`. [An earlier cure](../design/intake.md#a-real-overload-escapes-the-window) was removed for its cost.

**How it showed.** Over 4,096 connections, a node let thousands of commits begin at once and refused almost none, so light tenants waited as long as the flood did.

**Causes.** We logged the window at each tick.

- It was sized by the time of requests that began with half of it under way. Half of a grown window is a queue, so it fed its own growth.
- Congestion ended at any tick with no late reply, and replies come in waves.
- Once the window held, a third cause showed. A refused connection sent again at once, and refusals took the network threads from the commits. The node's rate fell to under 5,000 a second while it refused.

**Fix.** The quiet time is taken only with 32 requests or fewer under way. A node with a backlog makes such a moment every few seconds, and repeats it if the time has doubled.
Congestion lasts through a lull of 0.3 s. While the node refuses, a connection that ignores `Retry-After` has its next refusal held for about a second.

We ran each form alternately with the old code, three times, with one node on six cores and the generator on ten others. Other benchmarks ran on the machine's other half.

    ./tallyhouse bench overload --dir D --capacity 12000 --skew 0 --warm-up 5 --seconds 8 --tables 400 --tenants 10 --rate 200

| form | acknowledged a second | refused | light tenants' median, ms | their p99 |
|---|---|---|---|---|
| old code, nine runs | 10,400 to 14,200 | none in seven runs | 419 to 531 | 1,047 to 1,387 |
| the window alone | 7,400 to 8,500 | 65,000 to 114,000 | 132 to 176 | 408 to 527 |
| and held refusals | 6,700 to 7,400 | 20,000 to 22,000 | 24 to 43 | 384 to 396 |
| **and up to 40 ms more of work under way, with rarer probes** | 8,400 to 9,700 | 7,000 to 20,000 | 76 to 224 | 365 to 806 |

Held refusals add a second to the time that the rate is taken over. By count, the last form acknowledged 13% fewer commits than the old code beside it. No light tenant was refused.

We kept the last form because of honest load. `bench mixed --rate 1200 --history-every 400 --seconds 20 --warm-up 5` saturates three nodes that share ten cores with it. The second form refused 1,800 to 6,500 of its uploads and commits,
and the last 320 to 2,000. The old code refused none, but its median write took 0.1, 0.8 and 2.1 s, against 0.4 to 0.7 s.

**Cost.** That throughput, and those refusals on a saturated cluster.

**Left then.** The target of 100 ms at p99 was missed, and a flood's first wave passed whole. [A later change](../design/intake.md#taking-the-waves-out-of-the-loop) met it.

**Tests.** `BusyLoopTest#andOneOverThousands` was expected to fail, and now passes. `OverloadTest#aWindowThatGrewInASlowSpellShrinksAgainWhileTheOverloadLasts` is back. `ConnectionAccountTest` covers the hold.
