# One row for an append, and chunks

## The problem

With [the tail](append-tail.md), a small file's life was 9 writes on each replica. That held only while compaction kept up: a file that overflowed
the tail, or came in a large commit, took 21 writes. So one very busy table cost more for each file just when it had the most, and its expiry needed a
log entry for every 13 files. A listing could pass over a partition but not over part of one, and three structures (tail, runs, plain entries) did one job.

We aimed at one row for an append, and at sealed chunks that would be the unit of pruning, of a large commit and of an Iceberg manifest.

## What was built

**A small append is its snapshot's row, with the files' entries in it.** The appends since the last other commit are the *open chunk*. Any other commit
seals it first, so removals, conflicts and garbage know only chunks. The sealing commit is usually the compaction that removes the same files. They
go straight into a removed chunk, and their statistics are never read.

**A chunk is what an entry's row was, with several entries.** It has the same key, the same three index rows and the same place in the queue of garbage.
An entry of an earlier release is therefore a chunk of one file, and no table is converted. A chunk is cut where files that stay meet files that go, and at 32 KB
if they stay, because removing one file rewrites its chunk.

**Paths share rows.** The paths of one seal go into a block, and one row of the table has four bytes for each: a hash, and its block. A hit is always checked against
the block. Past 2,048 paths, tidying gives the oldest rows of their own. All of that is behind `PathIndex`, so the sweep's safety still rests on one look-up.
We had rejected fingerprints before, because they seemed to need a second structure in every caller.

**Snapshots are packed** 16 to a row, on multiples of 16, so that a get finds one without a seek.

**One buffer of writes.** A command's writes went through two sorted maps and sometimes RocksDB's indexed batch. `RowBuffer` is one map with an undo log.
It holds a table's row as a message, encodes it when the batch is stored, and keeps it parsed in 1/256 of the heap for each shard.

## Options that were only reasoned through

| option | why not |
|---|---|
| Chunks across partitions, as Iceberg's manifests are | A listing of one day would judge every chunk of the table. With chunks by partition it seeks, as before. |
| **A stored chunk as a manifest** | It follows from the row above that 10 million files would be 150,000 manifests, and an older table would have one for each file. A manifest is better made from a range of snapshots, which the listing of changes gives in a fixed order. |
| No write of the table's row, which would follow from the last append | Every query and every cold command would begin with a seek, which costs ten times that write. |
| One row for all of a table's appends in a log entry | By the profile it would save about 5 of a hot table's 49 µs, and finding a snapshot would need a seek. The table's own row is already written once for them all. |
| Entries left in their snapshots' rows until those expire | No copy, but every load of history would read all the entries too. |
| The gateway encodes a large commit's chunks | An entry holds its snapshot's id, which is not known yet. Bounds and sums could come ready, but a hot table's seals need the same code in the shard, so we made that code cheap instead. |
| Skipping the look-up of a path that is newer than all known ones | It would save a tenth. But an object that was lost and uploaded again would be added twice. |

## What it gained

`FileLifeBenchmark` counts one replica's CPU for a file's whole life, with RocksDB's threads. The machine had a load average near 50 on 32 cores, so each
pair ran side by side on the same four. Compare within a row only. Each figure is one run.

| load | writes a file | CPU a file, µs |
|---|---|---|
| One table, 2,000 appends between turns (`-Dappends=2000 DIR 1 1000 30 100 150 0`) | 21.0 → 6.5 | **131 → 49** |
| the same, while statistics were still parsed | | 144 → 61 |
| Commits of 300 files of 30 columns (`-Dfiles=300 -Dcolumns=30 DIR 30 10 30 15 20 0`) | 16.3 → 0.7 | **119 → 43** |
| the same, while statistics were still parsed | | 173 → 72 |
| 1,250 tables whose compaction keeps up (`DIR 1250 1000 3600 1400 300 0`) | 9.0 → 5.2 | **168 → 125** |
| the same, before large rows got blocks of their own and expiry got its rows without a seek | | 136 → 134 |
| the same, with the buffer of writes alone; these two ran one after the other | 9.0 → 9.0 | 160 → 164 |

The two pairs for 1,250 tables differ by more than the change between them can explain, so their gain lies somewhere from nothing to a quarter. **No cluster was timed.**
The writes include the census, which is stored once for many commits. A hot table's expiry now takes a log entry for 77 files.

**The commit of 300 files itself gained little:** it holds its shard for 4.1 ms, against 5.1. At first it was slower than before, 8.5 against 7.7, although it wrote 30 rows
and not 900. Over half of that was parsing each file's statistics, once for the table's sums and once for the chunk's bounds. `ColumnWalk` now reads them in place.
What remains is two such walks, and a look-up for each path.

## The wrong guess

We had written that rows are the cost, and expected the usual load to gain in proportion to them. It did not. The rows that went were the cheap ones:
small, and next to another write of the same table. The profile of what is left, as shares of applying and reading in the first version:

| | share |
|---|---|
| storing the append's row and the table's | 16% |
| finding that the path has no row of its own | 13% |
| about ten seeks for each turn of compaction, expiry and collection | 13% |
| reading the open chunk, three times a turn | 7% |

RocksDB's threads add half as much again, and follow bytes rather than keys. Those did not fall, since an entry is still written twice and its path now three times.
Keeping heads parsed gained nothing that we could measure, where each table is touched every 3 s: its objects have left the processor's cache by then, as its bytes had.

The first directory of paths had a sorted list for each block. Searching eleven of them took 14% of the time, as much as the get that they stood beside. One sorted
array, entered where the hash should lie, takes 1.5%.

## Earlier releases

The tail and runs stay in `catalog.legacy`. Idle tables must be read where they lie, and that is most of the code. We first meant to store old logged commands in
the new way. But the layout decides how far a logged tidying gets with its budget. That decides which floors move and which objects are forgotten, and so whether a later
logged pin or commit is accepted. `TailWriter` therefore stores them as they were stored.

To check that, we recorded 61,182 commands and 407,234 queries from the model tests on the old code, under the rules of 0.3.0, and replayed them on the new. Every command
got the same reply. So did every query, except 10,558 pages of files. A page now ends at another
next key, since it passes over fewer removed entries: in a second replay of half as much, with the tokens left out, no reply differed.

`TableModelTest` and `LongHistoryTest` now begin a third of their histories under the old rules, and upgrade at some step.
We planted three faults, and the tests caught each: bounds that leave a file out, bounds that outlive an erased file, and changes listed out of order.

## What it costs

- Removing one file rewrites up to 32 KB, twice: once to mark it and once to cut it out. Sparse removals from a very large table were not timed.
- A listing that wants any partition between the open chunk's least and greatest reads all of it, for each page.
- Listing a snapshot from before more than 128 chunks' removals reads all the removed chunks of its partitions, where runs were found by their range.
- A first commit to an idle table reads one more row, the directory of paths.
- The gain of pruning by a chunk's bounds was not timed. The chunk's row is still read.

## What is left

The usual load is now bound by bytes in the LSM tree. Append rows and tables' rows live for minutes, yet are flushed and merged among rows that live for years.
A column family for them alone would keep them out of the lower levels, and out of the way of every look-up of a path.
