# Deciding what is garbage

## The problem

A removed file may go when no retained snapshot, tag or pin lies in `[added, removed)`. A busy table has a hold for
every snapshot that an engine loaded in the last 25 hours, so there can be thousands of pins, and as many removed files
waiting on them. Deciding must not scan either.

## Options

| option | why not, or why |
|---|---|
| The oldest pin holds back the floor | One 24-hour query would keep a day of snapshots and all their files, on every table that it reads. |
| Mark and sweep from all readable snapshots | Costs the whole table each time. |
| Count references from snapshots to files | A commit would touch every live file. |
| **A queue by removing snapshot, and a waiting list for each held snapshot** | Each file is judged once, plus once for each holder that it ends up waiting for. |

A file waits under the *newest* holder in its range. Holds end roughly in the order in which they were taken, so
under the oldest it would be judged again for every one of them. Held snapshots are keyed by inverted id to make that
one forward seek.

Manifests and rendering notes go through the same queue. When a later rendering reuses a manifest, only the manifest's
own row is extended; the judgement notices, and queues it again.

## Details that were not obvious

- **Restore** brings a removed file back, so one object can have several entries. The object's row counts them.
- **Age counts from when a snapshot was replaced,** not from when it was made, as Iceberg has it. Otherwise a bad load
  on a table that had been idle for a week would expire the only good snapshot at once.
- **Reading an expired snapshot does not extend its hold.** If it did, one engine in a loop would keep it for ever.
- **Timers live in the table's own key range,** with one row for the table in the shard's queue. We first had a row in
  the shard's queue for each pin and old definition; a dropped table would have left those behind for a day.
- **Tenants take turns** in the shard's queues, whose keys put the tenant before the time. In plain time order, a
  tenant that drops a million tables would hold up everyone's expiry. The price is one seek for each tenant with
  anything scheduled, on each poll.

## A manifest that went missing

On an overloaded machine, 1 of 29 Iceberg scans in `bench steady` found a manifest gone. Its hold was 30 s, and the run had not
recorded how long that scan took, so the cause is unproved. We looked for a way to lose one within a hold, and found none:

- A hold is in the log before the load answers, and log time never runs faster than real time.
- A rendering is recorded only while its snapshot is readable. The same command refuses a doomed manifest, and stretches the
  range of every reused one over that snapshot. A refused rendering starts afresh.
- A manifest is judged by its range as it is then, and waits while any held snapshot lies in it.
- A cached list could name collected manifests only if its snapshot had stopped being readable, and none becomes readable again.
- The sweep takes only what is unknown and behind the fence, and the fence stops those from being recorded.

`RandomHoldsTest` now scans every load of a random history until its hold ends. The benchmark says whether a failed scan was within
its hold, and checks holds apart from scans: 44 such checks passed in two scaled-down runs.

## Pacing

At first each shard rested after a step for a quarter of the step's time, steps took 384 rows, and a worker could delete
30,000 objects a second. On a quiet machine that expired 310,000 snapshots and collected 39,000 objects a second, three
and two times what is needed, and it cost other tables dearly: their p99 rose from about 4 ms to 29 and 48. We had
assumed that resting in proportion would protect commits. It protects one shard's thread, but 24 shards at once take the
machine's cores. Steps are now a third of the size and evenly spaced over the whole node, and a worker deletes 8,000 a
second. [Performance](../docs/performance.md) has the result.
