# Finding due work, and handing it out

## The problem

At `peak`, maintenance's reads of the shards cost 0.31 ms a write though no client read anything. Every worker also polled every
shard, so a node's idle work grew with the cluster.

## How we counted

A wrapper around the state machine added up each kind of command and read, with its thread's CPU on all replicas. That leaves out what
Raft, the log and the network spend on each, for which the counts stand. Three nodes shared four cores of a machine with a load average of
50 to 110, so the code ran cold and its times are several times too high. We quote no latency from it. Each column is 70 s near the end of one run like this:

    ./tallyhouse bench commit --steady --skew 0 --rate 160 --tables 160 --stagger 110 --seconds 90 --set cluster.shards=3

| | before | the index, offers, and batches of tidying and collection | and shared turns, with runs of files in the rows |
|---|---|---|---|
| commands for 1,000 writes: tidying | 125 | 81 | 31 |
| the same: compaction and collection | 88 | 57 | 50 |
| reads for 1,000 writes | 191 | 80 | 78 |
| µs a write: finding due work | 180 | 20 | 27 |
| listing files and doomed objects | 42 | 26 | 27 |
| tidying | 367 | 166 | 86 |
| the merge's commit | 63 | 49 | 47 |
| all other commands | 57 | 41 | 43 |
| **in all** | **709** | **302** | **230** |

The last column's gain in tidying is that of the runs, which are no part of this page. A shard had only 53 writes a second here, and so 0.6 compactions for each
survey, against 4.3 at `peak`. The table therefore shows almost nothing of what tables gain by sharing a turn. That gain is worked out below, not measured.

We had guessed that the workers' polls and the surveys' seek for each tenant were the cost. **Most of it was one read: which tables are due for
tidying.** The loop went on while any table was due, and under load one always is. So it made a read and a command for every few tables, and
each read stepped over the tombstones of all the tidying before it. With 900 tables it took 3.8 ms a time, and 0.28 ms a write.

## Where the queue begins

A queue's key is the tenant, then the time, so that tenants take turns. Every move leaves a tombstone before the tenant's first live row.

| option | why not, or why |
|---|---|
| Put the time first, and scan from the last look | One seek, but turns between tenants must then be kept in memory, for a million dropped tables too. It needs a migration, and a guess at how late a command with an earlier time can still land. |
| Keep the queues in memory alone | A new leader would read every table's row. |
| Let applying tell an index in memory | No more writes, but followers keep it too, and it must learn when their rows are replaced by a copy. |
| Remember a time for each tenant, and seek there at every look | No tombstones, but still a seek for each tenant, queue and shard, every second. |
| **The same, with a ring of notices in the rows** | A look reads a counter and the new notices, then seeks only where something is due. It is exact, since it all comes from one snapshot. The queues stay as they were stored. |

Only queries use the remembered times, so they cannot make replicas differ. A new leader reads the queues once, and so does one that is over
4,096 notices behind. The price is two more row writes for each move.

We first left out the notice when a row moved to a later time, since the remembered time is then still early enough. But queries overtake each
other. One on older rows starts at the newer time, misses the row's old place, and concludes that the tenant has nothing, for good.
`DueIndexTest` now mixes older rows in.

## Offers in place of polls

A leader's survey already knew what was due. It now tells one worker, its own if it has one, and another for every 2 s that the work has
waited, up to three. The offer names only the shard, and the worker still claims, so a lost or doubled offer does no harm. It goes over the
connection that carries the cluster map, since a service of its own would add one for each pair of nodes.

A shard whose counts have not changed since its last survey is left for four periods, or until its next due time. So the first work after a
lull can wait 5 s, unless it is a crowded table, which its commit announces.

## Sharing commands

Waiting for the next survey is what makes batches: a second's worth of tables share each step.

| | before | now |
|---|---|---|
| tidying | a read for every few tables | one for up to 128 |
| a compaction, besides its commit | 3 commands, 7 reads, 2 look-ups in the store | 2 listings without statistics, and its share of a read and 3 commands with up to 7 others |
| collecting one merge's inputs | 4 commands, 3 reads and a call to the store | its share of 2 reads and a claim with up to 11 others, and of a call and a command for 256 objects |

Our first version let claimed tables wait in the worker for a thread, each with its own pin and finish. Running them as one turn shares those
too, and tables behind a long merge go back to the queue after it.

A command that forgets 256 objects holds the shard eight times as long as one of 32 did. The rate is the same, and there are fewer.

**One gain is only for short retentions.** A busy table was tidied ten times in a retention period. At the benchmark's 30 s that was a visit
for every write at `peak`, and it is now one in 30 s. At the defaults, visits were already six minutes apart, and nothing changes.

## On nine machines

One node's profile at `peak`, of `5465721`, which has the index, the offers and the runs but not the shared turns. A write cost 3.44 ms, and we
scale the shares of the samples by that.

| | share | µs a write |
|---|---|---|
| all reads of the shards, whoever made them; about 300 before | 2.5% | 86 |
| of that, finding due work | 0.4% | 14 |
| tidying, on three replicas | 2.5% | 86 |
| the threads of compaction and collection | about 2.3% | 80 |
| forgetting, and beginning and ending compactions | 0.4% | 14 |

That is about 0.27 ms, without the merge's commit, the children, the store's deletes, or the log and the network.

## Yielding to commits

| option | why not, or why |
|---|---|
| One job at a time while the cores are full | A turn mostly waits for round trips, which are slowest just then. By arithmetic one thread falls below what `peak` needs. |
| Rest after each step, and less as the backlog ages | On a machine that stays full it settles at a standing backlog and saves nothing. In a short benchmark it would move work out of the timed part. |
| A low priority for merges | [Tried before](compaction.md#priority), and it starved them. |
| **Half the pace of expiry and collection, until the node is a minute behind** | Half is 4,500 objects a second, and `peak` on three nodes needs 3,300. So it slows only a backlog. |

Compaction does not yield, beyond its long time slices. **We have not measured what the halving gains**, for want of a quiet machine.

## What is left

- Maintenance's share is still well above the 0.1 ms that we aimed at. No one part of it is over a third.
- A backlog's cost to other tables' p99, and the rates of expiry and collection, have not been timed on a quiet machine since these changes.
- Of the merging thread, 47% goes to its one output: setting up Iceberg's and Parquet's writers, their pages and their footer. No part of
  that is over 6%. Decoding and copying rows is 4%, so a merge by columns would gain nothing at this size. A writer of our own for small flat files
  might save 40 µs a write, but would be a second way to work out bounds, which readers trust. We did not build it.
- An idle node of three, with 24 shards, took 10.8% of a core on the busy machine before idle shards were surveyed less often: Raft 3.1,
  virtual threads 1.8, transport 1.7, admission 1.0, reads 0.8. Surveys were 8 of its reads a second. Each SQL worker still asks
  the first shard for queries ten times a second, and that does grow with the cluster.
