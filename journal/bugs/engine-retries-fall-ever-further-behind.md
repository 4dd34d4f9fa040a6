# An engine's retries fell ever further behind a busy writer

**Fixed for attempts of up to about 3 s.** The test's limits are unchanged.

**Found by** `SparkIT#changesRowsByDeleteFilesBesideANativeWriterAndCompaction`, on a machine that lost a third of its CPU to its host. The test usually takes about 6 s. Spark's `MERGE` had not landed after five minutes.

**How it showed.** A native writer commits twice a second. Each of Spark's attempts got 409, since the head had moved, and each took longer than the last.

| attempt's end, from the first refusal | snapshot that it had loaded | head by then |
|---|---|---|
| 0 s | 19 | 20 |
| 13 s | 42 | 48 |
| 56 s | 130 | 143 |
| 142 s | 298 | 341 |
| 316 s | 673 | 755 |

**Cause, by reasoning and not by a profile.** On each attempt, Iceberg's library checks every snapshot since the statement began. Once one attempt outlasts the writer's pause, all later ones do.
The rule that refuses the commit is that of 0.5.0, but that release was not run under the same starvation.

**Options.**

| option | verdict |
|---|---|
| Land a row delta over later appends, as a native commit with `read-snapshot-id` does | Wrong by default. Iceberg's serializable level refuses a change if a later file may match its filter, and the request does not carry that filter. |
| Cheaper manifest lists | They only move the threshold. |
| Pause the table's writers at an engine's first loss | The first retry is where a real conflict shows. The engine then never returns, and the writers wait for nothing. |
| **Pause them after its second loss** | The engine still checks every snapshot itself, so no rule of conflicts changes. |

**The fix.** `RetryTurns` knows a retry by its snapshot's id, which Iceberg's libraries keep. If the head has moved between two refusals, the node pauses the table's writers before it answers, and lets that engine's next commit pass.
The pause is three times the gap between the refusals and half a second, at most 3 s, and ends when the commit lands. An engine gets three turns at most, and none once its refusals are 6 s apart. Appends get none, since they are frequent and a table can let them land on any head.

`LostRacesTest#aDeleteThatAWriterKeepsOvertakingGetsATurnAfterItsSecondLoss` has a writer that overtakes every attempt unless it is paused. We did not starve a machine again.

**The price.** That table's native writers wait for the engine's back-off and one attempt. **What is left:** an engine whose second attempt already takes over 3 s still falls behind, since a paused writer is refused after about 4 s.

A turn is known only to the node that gave it. We had PyIceberg keep its snapshot's id and retry a delete beside one writer, once each way, on a crowded machine. On one node it landed at its third attempt, and the writer waited at most 0.5 s.
With each attempt on the next of three nodes it landed at its sixth, and the writer waited 3.1 s, since the engine was held by its own pause. To mend that, the shard would have to store whose turn it is.
