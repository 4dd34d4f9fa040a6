# Seeding the benchmarks' steady state

## The problem

Before rewriting the write path we needed to time old and new code alternately, six runs in half an hour. A review of the code (by a model) found three obstacles.

- `--steady` expired snapshots after 30 s, which left a typical busy table 10 of them. A real one has 1,000, and its load is 630 KB, up to 70 times more.
- The lead-in took 275 s, because the tables lived through a whole cycle of compaction.
- Seeding a full-size catalog had become about ten times slower. A new check read the footer of every file that came without a receipt, and the seeder's imagined files had none.

## A thousand snapshots

| way | verdict |
|---|---|
| commit them | 50 minutes at the `peak` load |
| seed each with an imagined file | not built: 12 million entries for 12,000 tables take three minutes at the best rate that we had seen, and compaction would find the files missing |
| write RocksDB's files | not built: the rows are about to be redesigned |
| empty snapshots, 1,000 to a commit, through the catalog's commit interface | chosen |

Empty snapshots list shorter than real ones, since they have no counts of added files and share one entry of the snapshot log. A summary of 120 characters gave
525 KB, and one of 220 gives 620 KB. They are more alike than real ones, so they will flatter any compression of loads.

Empty snapshots also free nothing when they expire. A real file is collected 1,000 commits after its compaction, so a short run would have
shown no collection at all. We therefore count each table's commits in the plan, and put real files in just that part of its history: six appends of 16 files,
and a replace that removes them. Compaction sometimes merges them first, and the replace then removes its output. Turning compaction off meanwhile would have avoided
that race, but such a table keeps its files in other rows, which are dearer to collect.

## Stages of compaction

The [earlier stagger](benchmark.md#starting-in-the-steady-state) drew each table's age and let it live that long. We keep the distribution, and commit
that many files beforehand. By arithmetic, one commit would not do: a table with over 64 new files is compacted at once and keeps no remainder, so turns would come in waves.
The files go in eight passes of 16, and tables that pass their threshold are compacted between two passes.

Three runs of `bench commit --steady --skew 0 --rate 4000 --tables 2400 --seconds 40`, on 32 quiet cores:

| | |
|---|---|
| seeding snapshots and replaced files | 26, 22, 22 s |
| the files that await compaction | 14 s each |
| the whole command | 131, 121, 119 s |
| files compacted for each write | 0.99, 0.95, 0.95 |
| objects collected for each write | 1.01 each |
| commit p99 | 9.5, 7.4, 7.3 ms |
| whole write p99 | 24.2, 18.8, 18.2 ms |
| CPU a write | 2.93, 2.86, 2.59 ms |
| cores stolen | 0.68, 0.04, 0.02 |

With ten snapshots the same load had cost 2.5 to 2.6 ms, so plain writes had hardly been flattered. The mixed load had been. At 3,000 writes a second with about 5,400 engines
firing together, the median engine took 21 to 23 s, 10,000 to 14,000 commits were refused, and compaction fell behind. With short histories a similar burst had taken 8 to 10 s at p99.

## A full-size catalog

The seeder now names its files as known uploads, as a gateway does for files with receipts. On three busy cores, with cold JVMs, 401,600 snapshots
took 40 s in place of 61. The three nodes then used about six times the seeder's CPU, so little is left to gain in the seeder.
Dropping staged tables would halve the steps of a dropped one, but would tie the seeder to the protocol for names, so we did not build it.

Instead a seeded cluster can be saved, and each run starts from a copy that shares RocksDB's table files by hard links. Reading the code for that showed a trap:
a tombstone lasts only as long as request keys do, so with the steady state's 30 s the million dropped tables would have vanished before the run. Each is now
allowed a day of writes before its drop, and every run first checks the nodes' own counts.

At full size on 32 quiet cores, the 300,000 tables took 204 s and the million dropped ones 276 s. One copy was 8.1 GB.

## Empty beside full

Two runs taken one after another had disagreed on whether p99 grows with the catalog, so `bench flat` keeps both clusters up and alternates them.
One short run, `bench flat --catalog-cache D --seconds 12 --warm-up 8 --skew 0`, took 15 minutes with its seeding:

| whole writes, 4,000 a second | empty | full | ratio of medians |
|---|---|---|---|
| p99, ms | 21.4, 18.0, 17.5 | 27.7, 18.0, 18.2 | 1.01 |
| p99.9, ms | 26.4, 22.6, 21.0 | 66.5, 23.5, 23.7 | 1.05 |
| CPU a write, ms | 2.65, 2.45, 2.56 | 3.48, 2.99, 2.99 | 1.17 |
| cores used while the other side ran | 1.7, 0.6, 0.8 | 4.3, 3.3, 3.2 | |

Without any writes, the full cluster used about 2.5 cores more than the empty one, which is more than the whole difference in CPU. We have not profiled that.
Turns this short are not quite steady: each starts a new partition, and only 0.6 to 0.9 files were compacted for each write.

## The generator

One queue for connections made a light tenant wait behind a heavy one's whole backlog, and charged that to the server. Tenants now take turns, engines have
connections of their own, and the wait is reported. It is not zero even at rest: 0.2 ms at the median and 2.4 ms at p99 in the runs above, for an upload and a commit together,
since it includes the hand-over to a network thread.
