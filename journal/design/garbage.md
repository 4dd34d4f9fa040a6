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
second. Other tables' p99 was then 1.6 times its quiet value during expiry, and 4.85 times during collection.

A profile of that version found three faults:

| found | change |
|---|---|
| The collector's limiter let 3,072 objects through at once, for 64 tables, and saved up a second's credit | batches of 256, evenly spaced, with no credit |
| Each step began with a read of the queue, and moved the table's row in it. Stepping over the resulting tombstones was over half of the time in those reads | a round of up to 32 steps for one read; a due time changes once a second |
| Each step scanned the table's timers, which was 204 of 481 samples in tidying | the table's row has the next timer's time |

We then suspected the disk, which the store's syncs and RocksDB's flushes share with the log. The same run on tmpfs says no. One run
each, of 800,000 snapshots and 180,000 objects, before the third change and with about 0.4 and 1.0 cores stolen:

| | p99 without and during expiry | during collection |
|---|---|---|
| ext4 | 6.3, 10.9 (1.73 times) | 5.2, 16.2 (3.12 times) |
| tmpfs | 5.3, 9.6 (1.82 times) | 3.6, 11.2 (3.07 times) |

So it is CPU and waiting for a core. A deleted object costs each of three nodes about 90 µs: 24 in the catalog's rows, 34 in the
store's writer, and the rest in index look-ups and RocksDB's compaction, most of it inserting into memtables. At 25,000 a second
that more than doubled a node's CPU. The worst seconds were the first of each job, so short runs overstate the ratio.
We expected a long run to come nearer the target, but 10 million snapshots still gave 1.78 times.

That run also collected only 6,670 objects a second, and one table of a million files only 2,628. **The cause is unproved.** We guessed
that a failed turn had left its table until the lease ended, and a refused turn is now tried three times. Four more runs on an
overloaded machine kept their logs, and only the last had failed turns. One run each:

| backlog | objects a second | limit |
|---|---|---|
| 199,500 in one table, all paces raised | 16,378 | not sampled |
| 494,800 in 240 tables | 11,255 | dooming, with slow round trips |
| 589,200 in 40 tables, dooming's pace raised | 17,053 | workers kept 32 tables each, so one idled while another had a backlog |
| the same with 8 tables each, at twice the load average | 8,450 | all three worked evenly, then all nearly stopped together for 12 s |

In that stop, deletes failed because too few store nodes could serve them. Before the retry, each such failure cost a table its lease.

## Why the store stopped answering deletes

We had two guesses about the index, and neither held.

| guess | what we saw |
|---|---|
| A write stall of RocksDB | The same "no answer" came back in a run at a load average of 300, and no node's index logged a stall. |
| A large file's filter outgrows a 2 MB shard of the block cache, and is read again for each look-up | Filters reach 1.1 MB, but deleting 620,000 rows from a bare index read about 140 bytes a look-up throughout. We partitioned them anyway, as the catalog does; a look-up went from about 5.5 to 6.5 µs. |

What that run did show was a plain queue. Thread dumps had all three writers at work, with about a tenth of a core each. The collector's pace
is a ceiling and knew nothing of that: 3 workers × 8 tables × 4 batches put up to 24,576 deletes before each writer. Below about 5,000 a
second the last of them waits over the 5 s timeout, and its retry joins the same queue. The run at 6,670 a second had 32 tables a worker, so
four times that queue, and no retry. Its 88 s would be 28 of work and one lost lease of 60, but it kept no logs to prove it.

| found | change |
|---|---|
| Nothing bounded the deletes in the store | A worker has 6 batches there at most, so a slow store slows it. |
| Followers saved their cursor after each page of 1,000 votes, and so waited a turn of the writer, in which it cast more than that. In the first 40 s not one tombstone was purged. | A save every 16 pages. |
| The earlier stop began at 52% of the backlog, which is when every pack becomes half garbage, and compaction starts moving objects that are about to go. | A pack that is emptying fast is left alone. |
| A batch's index edits came in no order | Sorted, they cost about 13 µs an object against 18 (one run each, thread CPU, bare index). |
| Commits' look-ups shared four threads with batches and feeds, and tombstones pushed fresh uploads out of the row cache | Look-ups have their own threads. Bulk threads, jobs and a writer with a large batch are `PATIENT`. Tombstones are not cached. |

With all of these, one run collected 22,861 a second, and no delete timed out. It had much more CPU than the run that we studied, so the two
are no comparison, and we cannot say what each change gave. Other tables' p99 was still 3.34 times as high, on a machine with no idle core.
A node's CPU then went 24% to applying the catalog's rows, 15% to RocksDB's flushes and compactions, 14% to the store's writer, 7% to its index
threads and 6% to following feeds. The writer used about three quarters of a core, so it is the next limit: 40% of that inserts edits, and 33% reads rows,
most of which the round's first phase has just read. Purging trailed by up to 370,000 tombstones.

[The record of runs](earlier-measurements.md) has the figures.

## Polling

Every worker asked every shard for three chores each second, and each leader read its queues eight times in two seconds: 336
linearizable reads a second on an idle cluster of 24 shards, each a round trip to a majority. One survey a second now gives the
gauges, starts tidying, and tells the leader's own worker what is due. Workers still polled, to find other nodes' backlogs, which made
about 60 reads a second in all. [Leaders now offer the work](due-work.md).

## Old definitions

A schema is one more thing with a range of snapshots, so it goes through the same queue, once no kept definition lists it. Ending the
range at the head would have been simpler, but the floor never passes the head of a table that only changes its schema. The range
therefore ends at the last snapshot that names the schema, which costs a write only when a snapshot's schema is not its parent's.
Ingest read every old schema to recognise dropped columns; their names now have one row.

Metadata files have the same problem on a view. An index by definition version would need a second delete for every file that the
floor does take, so each has a timer instead, which looks once a hold whether its version has gone.

## Bounds of deleted rows

A table's bounds only widened, so an erased value could live on as one. Clearing a bound when its file goes would leave it unknown for
good. Instead tidying clears them all and walks the live files, while commits go on widening the same row; readers get the old bounds
meanwhile. The walk costs the whole table, so it rests 10 ms a file before the next.

## A pin that nobody holds

`CompactionIT` once ended with 24 objects more than its snapshots needed, two minutes after its last fault. That is about one snapshot's
files, and a pin whose reply is lost is taken again, leaving a spare for its whole lease of 5 minutes. The run kept no rows, so the
cause is unproved. The client now asks for 45 s and renews at once. A request key would save that round trip, but must outlive the
pin to stop a paused node's late copy.
