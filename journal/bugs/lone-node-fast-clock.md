# A fast clock puts a lone node's shards in the future (open)

Found by a review of the code (by a model), after an independent tester had shown [the same kind of fault](fast-clock-stopped-erasure.md) in the store.

A shard's wall time never goes back, and is checked against the other replicas' clocks. A cluster of one node has nothing to check against. If its clock is 30 days ahead for a moment, the shards stay there. By the code, every UUIDv7 key is then
too old and gets 410, new snapshots carry that date, and a table's next sweep fences off all uploads, until the real time has caught up. We ran only the first step: the group's time stays ahead.

We worked through these fixes on paper, and built none.

| option | why not |
|---|---|
| Bound the forward steps | A node that was simply off for a month looks the same. Its snapshots would then be dated weeks back, and time travel would answer wrongly after an ordinary restart. |
| Let the time step back to undo its last jump | While it is ahead, expiry forgets keys because they would be refused as too old. After the step back a resend of one would land twice. Fences and snapshot times would stay ahead anyway. |
| Take any key that is newer than all the table has seen | It is safe, but ends the promise that an old key gets 410, and leaves the fence. |

A refusal is better than either wrong answer. A cure needs each table to remember the newest key that it has forgotten, and a way to lower a fence.

`LoneClockTest` shows it, and is expected to fail.
