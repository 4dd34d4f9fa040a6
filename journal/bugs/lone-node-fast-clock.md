# A fast clock puts a lone node's shards in the future (open)

Found by a review of the code (by a model), after an independent tester had shown [the same kind of fault](fast-clock-stopped-erasure.md) in the store.

A shard's wall time never goes back, and is checked against the other replicas' clocks. A cluster of one node has nothing to check against. If its clock is 30 days ahead for a moment, the shards stay there. By the code, every UUIDv7 key is then
too old and gets 410, new snapshots carry that date, and a table's next sweep fences off all uploads, until the real time has caught up. On a real node of 0.4.0, events, commits, new namespaces and SQL all got that 410. We did not show the fence there.

We worked through these fixes on paper.

| option | why not |
|---|---|
| Bound the forward steps | A node that was simply off for a month looks the same. Its snapshots would then be dated weeks back, and time travel would answer wrongly after an ordinary restart. |
| Let the time step back to undo its last jump | While it is ahead, expiry forgets keys because they would be refused as too old. After the step back a resend of one would land twice. Fences and snapshot times would stay ahead anyway. |
| Take any key that is newer than all the table has seen | It is safe, but ends the promise that an old key gets 410, and leaves the fence. |

A refusal is better than either wrong answer. A cure needs each table to remember the newest key that it has forgotten, and a way to lower a fence.

`LoneClockTest` shows it, and is expected to fail.

## A fix that we built and undid

Remembering the newest forgotten key is not enough. A client on the same machine dates its keys by the same fast clock, so that record would be in the future too.

So we let a group of one follow a jump at once, but doubt it for three days of log time. If the clock went back meanwhile, so did the group's time. Keys were forgotten, and fences raised, only by a *sure* time,
which left out what was doubted. On a real node, fresh keys and uploads then worked after a jump of 30 days, and no resend added a row. Nor did one in a test of 120 random steps of the clock.

An independent tester (a model) then showed what that cost, since a real outage is doubted too.

- After an outage of ten hours, a clock that was an hour slow passed for a correction. A snapshot was backdated, which changed the answer of time travel, and a rotated secret worked again.
- After such an outage, orphans outlived a short grace, with no clock wrong at all.
- Dates that were stored during the jump stayed ahead. A table that had been written could not be altered in SQL, a rotation's overlap did not end, and a moved node failed keyed SQL writes.

Doubting only jumps of over a day made the tester's first two scripts pass. But a long outage and a slow clock still give exactly the readings of a fast clock that is corrected. A wrong answer is worse than the refusal, so we undid the fix.

We have not tried a narrower form, in which wall time never goes back, and only the age of keys is judged by the corrected clock.

## A second attempt, which we did not keep

We made a table record the newest date among all the keys that it has forgotten, as it does for the keys of SQL, and accept any later key. In a test of the catalog, we then put the shard's time 30 days ahead.

- A table that had been idle under the fast clock accepted a key with the right date.
- A table that had taken one key from the fast clock still gave 410 two hours later.
- `CommitRulesTest#aStatementsKeyLandsOnceAfterALongPowerCutAndAClientsIsTooOld` failed, since a client's old key no longer got 410.

We did not build a way to lower a fence, since it is unsafe. A sweep deletes by the fence that it was given, however late it runs. With a lower fence, a file that the sweep had just found unknown could be committed, and would then be deleted.

A safer step is untried. A sweep could send its own clock's time, above which the fence would not count. Only sweeps under the fast clock would then fence off later uploads.

## The fence is cured

A sweep now sends [a time that its node is sure of](../design/deleting-by-age.md), so a fast clock neither deletes uploads nor has them refused. The 410 for keys remains.
