# A rolling restart, as the Java client sees it

No write should fail, and the p99 should stay under 100 ms, a cold node's first 10 s included. `bench incident RESTART` showed no failure, but two kinds of delay.

- **A write took 1,046 ms while a node stopped.** A stopping node refuses with 429 and `Retry-After: 1`, and the client obeyed that before it tried the next node.
  The refusal now carries [`Tallyhouse-Avoid`](slow-nodes.md#why-relief-took-so-long), and the client goes on at once if it knows a node that is well.
- **A node's first answers took 300 to 700 ms,** and the client gave it a full share as soon as it passed its health check.

| option for the cold node | verdict |
|---|---|
| Rehearse requests before the ports open | A real commit needs a tenant and a table, and an imitation would warm other code. Not built. |
| Fail the health check for some seconds more | Waiting warms nothing. |
| **Slow start in the client** | A node that was suspected gets one call at a time, and one more for each 32 that have ended. A cold node thus earns its share slowly and a warm one quickly, with no threshold of time to tune. |

Three nodes and the client shared four cores of a busy machine, with only the first compiler, at 60 whole writes a second. These are single runs with both changes.

| | quiet p99 | p99 throughout | worst write during a stop | p99 while each node started | failures |
|---|---|---|---|---|---|
| before | 29 ms | 129 ms | 1,046 ms | 345, 164 and 263 ms | 0 |
| after | 39 ms | 107 ms | 110 ms | 132, 107 and 129 ms | 0 |

That still misses 100 ms. Here a starting JVM takes its cores from the nodes that serve, which doubled even the median. One or two writes still take 340 to 580 ms at each return.
