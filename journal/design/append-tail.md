# The tail of appends

[Chunks](chunks.md) have since replaced this design.

## The problem

A small file lives a few minutes among rows that are built to last for years. It is appended, replaced by a compaction of about 96
files, kept for the snapshots that hold it, doomed, listed by the collector and forgotten; its snapshot and its request key expire too.
On nine machines that life cost each of three replicas about 330 µs of applying and 145 µs of RocksDB's compactions, and one of them
310 µs of reads ([write-path.md](write-path.md)). We had put the limit at 40 µs a replica.

## How we measured

`FileLifeBenchmark`, among the catalog's tests, drives the real state machine on real RocksDB through that life. It is one replica of
one shard with a node's share of memory, and 1,250 tables that each get a file of 10 columns and a key every 3 s of a clock that runs
as fast as the shard can. It counts the CPU of the thread inside each request, and of RocksDB's own threads.

    FileLifeBenchmark DIRECTORY 1250 1000 3600 1400 300 0

That keeps 1,000 snapshots and an hour of keys, warms up for 70 minutes of that clock, and counts 375,000 files. The machine was busy,
at a load average of 50 to 150 on 32 cores. The counts of rows are exact, but the CPU of the same code varied by a quarter between
runs, so trust no smaller difference. Each figure is one run. A loop keeps code warm, which a real node does not.

| before, for each file | CPU, µs | gets | writes | bytes |
|---|---|---|---|---|
| append | 68 | 5.0 | 8.2 | 1,242 |
| compaction's commit | 33 | 2.2 | 5.3 | 649 |
| expiring and dooming | 89 | 3.3 | 8.3 | 375 |
| forgetting | 7 | 1.2 | 2.1 | 137 |
| maintenance's reads, on one replica | 54 | 1.1 | | |
| RocksDB's own threads | 190 | | | |
| in all | 440 | 12.8 | 23.9 | 2,403 |

We had expected parsing to matter most, since it was a third of the samples on the cluster. In the loop it is about a tenth. **Rows are
the cost:** about 3 µs to write one, 10 to 25 µs to get one that has left the memtable, 100 µs or more to seek among sorted runs that
are not cached, and more again each time RocksDB rewrites it. So the design counts rows first.

## Options

Only the last was built. The others were weighed by counting their rows, and by what the existing promises would cost them.

| option | writes a file | why not, or why |
|---|---|---|
| One record for an append: snapshot, entry and key, ordered by snapshot | 5 | A listing of one partition would read the whole tail and sort it, for each page. The three parts end at different times, so a record is either copied apart or waits for the last. |
| The same, with runs that only point at the records | 5 | No bytes are copied, but one engine's hold of 25 hours would keep every later snapshot's row. |
| Either, with fingerprints in place of the rows of paths | 3 | Each append must look at the fingerprints of an hour's files, 2.6 KB a table. Where that row is not cached, getting it costs more than a path's put and delete. The audit also lists paths in order, and the sweep's safety would rest on two structures. |
| Trust the store: an upload newer than all known objects cannot be one | 7, and no look-up | A path can be uploaded again once its object is deleted but before it is forgotten. Forgetting would then take the new file's row, and the sweep a committed file. |
| Keep recent snapshots in the table's own row, and store them 16 at a time | 5 | It doubles the bytes that fill the memtable, and flushes are what start RocksDB's compactions. |
| **Leave young files where they are, index and count them late, and remove them in runs** | 7 | Listings of the head do not change, nor does the row that keeps the sweep safe. What 0.1.0 stored is simply a table with no tail. |

Each count leaves out the shard's census, which is stored once for many commits, and a share of each compaction's own rows.

## What was built

**The tail.** A small blind append writes its entry, its path and its snapshot, and no more. The table's row has a bit for each such
snapshot, and the partitions that they wrote to. That stands in for the index of additions, and the stored statistics leave those
files out. Whoever wants either reads the tail: at most 512 files, 1 MB and 16 partitions. An append that finds no room is indexed
as before, so a backlog of compaction costs what it always did. A file that compaction passes over is settled by tidying, some 500
snapshots later. A staged commit or a new definition settles the whole tail first, so neither has to know of it.

**Runs.** A replace reads the tail in one scan, where it made two gets a file. The entries that it takes move, unparsed, into one row.
That is retired, judged and doomed as one thing. If a pin or tag holds some of its files, the rest are doomed and it shrinks.

A listing of an old snapshot, or of changes, must find the runs that matter among any number that holds keep. A run is never more than
1,024 snapshots newer than its files, so that is one bounded scan. A file that has waited longer is removed the ordinary way.

**A path's row is written once.** Removing and dooming a run do not touch it, so it may name an entry that is no longer live. Only a
restore and the audit ask whether such an object is doomed, and they work it out: its entry is neither live nor in a run. After a restore,
which can give an object a second entry, a run is doomed file by file.

**Keys in order need no index.** A UUIDv7 that is later than the last one lies in its snapshot's row, so those rows are sorted by key
already. A resend searches back from the head. Any other key gets a row, as before, and a late one also pays for that short search.

**Columns travel as bytes.** The gateway encodes them apart from the rest of the entry, and the shard joins the two without parsing.
Listings of changes pass stored bytes through, and can leave the statistics out.

## What each change gained

Microseconds for each file, on one replica. Other work changed the tuning of RocksDB and maintenance's requests meanwhile, so the rows say
what each run had. *No cascade* means that deletes no longer push every flush down to the bottom level (`866742e`).

| | writes | applying | reads | RocksDB's threads | in all |
|---|---|---|---|---|---|
| before (`d3037ec`) | 23.9 | 196 | 54 | 190 | 440 |
| the tail and runs (`cba5586`) | 10.8 | 105 | 48 | 109 | 261 |
| before, with no cascade | 23.9 | 149 | 43 | 124 | 315 |
| the tail, runs and keys in order (`4383ac5`), with no cascade | 8.8 | 78 | 37 | 50 | 165 |
| and columns as bytes, one read before a search by age, and batched maintenance (`5f0a8a0`) | 9.1 | 69 | 22 | 39 | 130 |

So this design about halves the cost, and leaves a replica at **108 µs where the limit is 40**. The third row's applying should equal the
first's, which shows how much a busy machine moves these figures. We could not tell the gain of columns as bytes from that noise. Of the
last 69 µs, the append is 44, the compaction's commit 7, expiring and dooming 15, and forgetting 3.

With 400 files in an idle table beside each busy one, the total was 137. With 30 s of snapshots and keys, it went from 374 to 99.

On nine machines at `peak`, in one node's profile of `5465721`, applying and the shards' reads were 14% of 3.44 ms a write, or about 0.47 ms
where they had been 1.29. RocksDB's threads were about 0.15 ms where they had been 0.43. That commit has many other changes.

## Tried, and not kept

| | what we saw | why not |
|---|---|---|
| RocksDB's single delete for entries and snapshots, which vanishes with its row (`173bc1f`) | Its threads took 42 µs against 50 in one pair of runs, but 46 against 41 beside idle tables. Listings cost the same. | We had expected listings to drown in tombstones. There was no gain to set against a row that comes back if the rule is ever broken. |
| Whole filters in place of partitioned ones | An append took 29 and 35 µs, against 43. | At full size the filters would take about 450 MB of the cache, and each miss would read some 600 KB. |
| Blob files for values of 4 KB or more, tried with the two above | The rows took 326 MB against 506, and RocksDB's threads 37 µs against 42. | One run that a hold keeps for a day would keep its whole blob file. We did not try their collection. |

## What it costs

- A table's statistics are read with its tail, which is about 48 entries on a busy table and 512 at most.
- Any removal of a file in the tail reads the tail, and a listing of a snapshot reads each run that has taken files from it, in all partitions.
- Forgetting a run uses the newest times in the tail, not each file's own. That can send a commit back for a second check that it did not need.
- A young file that is deleted leaves the table's bounds at once, since it was never in the stored ones. That is a gain, but a test had relied on the delay.

## Traps

- **The log outlives a release.** A command of 0.1.0 may be replayed by this code, and with the coarser times above it could be sent back
  although 0.1.0 had accepted it. Commands now say which rules they follow, and the old ones never start a tail.
- **A staged commit is invisible until its last step,** statistics included. Removing an uncounted file in an earlier step would have changed
  them, which is why it settles the tail first. Settling before its checks would have left rows behind a refused commit.
- **A benchmark's short retention has its own cost.** With 30 s of snapshots, a table was tidied every 3 s, which is once for every file. That
  was 196 of 374 µs a file, and this design did not touch it. Tidying now rests longer.

## How it is checked

`TableModelTest` now also merges many files, uses keys in and out of order, leaves collections half done, and compares changes and the
audit's list of objects with its model. `LongTailTest` runs histories of thousands of commits, to reach each limit of the tail.
We planted ten faults, one at a time. The tests caught eight, one of them by never ending. One more needed a new test, of a tail that is
half settled. The last showed a condition to be redundant, and it was removed.

## What is left

- **An append is still three rows and the table's own, not one record.** Its 44 µs are about a third writing them, a quarter looking for the
  path, and a third the code itself, in which no part stands out.
- Dropping the rows of paths, or joining the snapshot's row to the entry, would each save two writes: by our estimate 15 to 20 µs. Both
  together would still not reach 40.
- A turn of compaction reads the tail twice on the leader, for the changes and for the listing, and once more on each replica.
- Only a replace of one command makes a run, so one of over 255 files does not. Nor do files that found the tail full, or were settled first.
