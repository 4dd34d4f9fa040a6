# Leaping over deleted keys

## The problem

RocksDB keeps a tombstone for each deleted key until a compaction drops it, and a cursor steps over them one by one. A queue, or any range that is emptied and scanned again, so costs the square of its traffic. In a command, that holds up every tenant of the shard.

We had fixed this three times, each with a remembered start for one queue. A tester then showed three more cases, and a reading of the code found about fifteen, in commands, queries and the store. No test could see any of them, because rows in memory had no tombstones.

## Options

Only the last was built. The others were weighed by reading.

| option | verdict |
|---|---|
| A remembered start for each scan | Each is a stored change that needs a level, and a mistake skips live rows. It does nothing for ranges without an order of deletion, such as dropped names, released pins and the queries' turns, nor for the next scan that somebody writes. |
| Compact sooner | Short runs are in every flush, and pushing them down rewrites the idle tables' rows: see [growing rows](growing-rows.md). It does not reach the write buffer, where the queries' tombstones were. |
| Delete ranges | Most of these rows go one at a time, between rows that stay. |
| **Remember, below all the scans, which ranges hold no row** | One mechanism for the catalog and the store. No answer and no stored byte changes, so it needs no level. |

## How it works

A cursor that steps over 32 tombstones or more at once reports the range between the two rows as a *run*. Later cursors read only the stretches between runs, each with RocksDB's upper bound at the next run's start. Runs that turn out to be neighbours are joined. A database remembers 4,096, and forgets those that were used longest ago.

Before a key is put, it is cut out of its run. We first meant to keep both pieces always, or to guess the useful one. Keeping both shatters a run into as many pieces as rows are appended to it. Every guess that we thought through lost the tombstones of the queries' turns, which are several queues in one range. So each piece is probed, with RocksDB's limit of 32 skipped keys, and is kept only if it still hides that many.

Queries run on snapshots and other threads. The set of runs is immutable, a snapshot takes the one of its moment, and nobody takes a lock. What a query finds is shared, less the keys that were put since its snapshot. Those keys form a chain that only older snapshots keep alive, and that is cut every 8,192 keys.

Our first version let the writer start again whenever a scan shared a run. A checkpoint of the store has many thousands of keys, so frequent listings could have kept it from ever finishing. We saw that only on rereading, and scans now share nothing while the writer cuts.

## What it gains and costs

The tester's scripts ran once each, on ten cores of a machine whose load was 60 to 90, so these are not benchmarks. The table gives a neighbour's median commit in ms, on the same shard and on another.

| load | before | after |
|---|---|---|
| queries through the queue | 84 and 12, after 3,189 queries at 31 a second | 9.6 and 9.1, after 16,000 at 205 a second |
| the minute after deleting a tenant with 30,000 holds | 32, in the tester's run | 3.1 and 3.4 |
| the minute after a drop with 20,000 released pins | 32, in the tester's run | 4.1 and 5.3 |

A loop on one RocksDB, with 100,000 rows in its write buffer and 4,000 known runs, measured the thread's CPU time in six rounds. A scanned row took 295 to 536 ns without the new cursor and 229 to 602 with it. Opening a cursor took 3.2 to 5.1 µs either way. Announcing a put took 190 to 460 ns, which a small commit pays a few times on each replica.
In the same program, four threads made 421,634 scans of the store's index beside 9,503 writes, and each saw exactly one write's rows.

## What it does not do

**The first scan over a run still pays for all of it,** once on each replica that runs the scan, and again after a restart. So each delete costs one more step some time later, where it used to cost one in every scan. Learning at the delete would bound even that, but most deleted ranges are never scanned again, and all of them would pay.

## Tests

`MemoryRows` and the simulation's rows now keep their tombstones, and go through the same cursor. `MemoryGroups` fails any test in which one command touches over 20,000 keys, where a tombstone counts from its second crossing on. The histories of `DeadRowsTest`, `QueryLedgerTest` and `NameGrowthTest` set budgets of 500 or 2,000 for every command and query. All six failed with the learning turned off and the scans as they had been.
`TombstonesTest` compares random snapshots of a real RocksDB with a model.

A node exports its steps over tombstones as `disk.keys.skipped`.
