# Collecting objects, and checking the result

## The problem

The catalog decides what is garbage ([garbage.md](garbage.md)), but cannot delete it: its state machine does no I/O.
Whoever does may crash, stall for an hour, or run twice. It must keep up with 20,000 objects a second.

## Choices

| question | options | chosen, and why |
|---|---|---|
| Who collects a table? | its shard's leader; a fixed worker; a claim with a lease | A claim. No worker needs to know of another, and a dead one costs one lease. The lease only saves work: every step is safe on two workers at once. |
| Where is progress kept? | a cursor; the doomed rows themselves | The rows. An object goes before its row, so after a crash the same delete is made again. |
| What stops a late delete hitting a new file? | fencing tokens; never reusing a path; the write id | The write id, which the store compares. It needs no clock and no cooperation from writers. |
| Are deletes batched across tables? | one call for all claimed tables; one for each | One for each, 64 tables at once. One table's failure then holds up no other. The rows must be forgotten table by table anyway. |

[Later](due-work.md) we did batch across tables: a merge leaves only a hundred objects, and the calls cost more than those.

The loop that claims work asks one shard at a time, and asks again only those that filled its free slots. Our first
version went round all shards whenever any had more, so one large table paid a read of every shard for each batch.

## Measurements

Three nodes on one 32-core machine that other builds were loading heavily (load average 45 to 150), one run each.
They are lower bounds.

| backlog | objects a second | |
|---|---|---|
| 150,300 objects in 240 dropped tables | 32,762 | `bench cleanup`; other tables' p99 went from 48 to 70 ms |
| 100,000 in 2,000 tables | 16,482 | 5.4 of its 6.1 s were spent dropping the tables |
| 100,000 in one table, one batch of 1,000 a turn | 3,478 | |
| the same, with three batches a turn | 4,091 | it waits for the shard's dooming |
| the same, with most files doomed before the collector began | 9,790 | from the first delete |

We guessed that one table would be the easy case. It is the hard one: every step for it is a round trip through one
shard's log. Dooming took 20 s for those 100,000 files, 128 at a step. The collector also used to go back to sleep after
a short batch, while the shard was still dooming. The target is not yet shown for one table.

## An audit without false alarms

Pinning every snapshot, or stopping collection, would make the audit a burden on what it checks. It instead takes a
second look, in an order that only real damage survives:

- **Missing:** ask the store, *then* ask whether the snapshot is readable. A snapshot never becomes readable again.
- **Leaked:** ask for the row, *then* ask the store. The collector deletes the object first.
- **Totals:** sum the entries, *then* list the retained snapshots. One that is still retained had lost no entry.

All retained snapshots are checked in one pass, from the head's files and those removed since the floor, so 1,000
snapshots do not cost 1,000 listings. A test runs a drop, an overwrite or days of collection between every two of the
audit's calls.

It does not find a row that nothing needs and that was never doomed: online, that looks the same as a backlog. The
property test of random histories covers that instead.
