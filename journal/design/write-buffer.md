# The shard as a write buffer for small files

## The problem

A write in one call passed two consensus systems in series: the store agreed on the file, and then the shard agreed on the commit. The store also kept lasting records of a file
that compaction would replace within minutes. In a profile, the store's threads took a quarter of the write's CPU, and its round trip was half of the wait.
We decided beforehand to keep a buffer only if it saved a quarter of the CPU or of the p99. The targets were 0.8 ms of CPU and a p99 of 6 ms.

[The manual](../../docs/internals/architecture.md#the-write-buffer) describes what was built. This entry says why it has that shape.

## What it gained

Three nodes ran on one machine of 32 cores, with 4,000 posts a second spread evenly over 600 new tables. Each table kept 60 snapshots, so compaction, packing, expiry and collection all kept pace
with the writes. Each run had 45 s of warm-up and 30 timed seconds, and found every acknowledged commit exactly once. The runs are in the order in which they were made.

| build | CPU for a write | p50 | p99 | cores that the host took away |
|---|---|---|---|---|
| before | 2.56 ms | 17.1 ms | 66.3 ms | 8.3 |
| with the buffer | 1.89 ms | 3.4 ms | 9.5 ms | 0.6 |
| before | 2.43 ms | 12.6 ms | 48.1 ms | 5.8 |
| with the buffer | 1.77 ms | 2.9 ms | 7.5 ms | 0 |
| before | 2.05 ms | 5.8 ms | 12.9 ms | 0 |
| with the buffer | 1.66 ms | 2.6 ms | 7.1 ms | 0 |

The host disturbed two of the old build's runs, so the medians flatter the buffer. Against the one quiet run, it saves 14 to 19% of the CPU, half of the median wait and 42 to 45% of the p99.
**It is kept for its p99. It missed the bar for CPU, and both targets.** The figures include the second column family and the check on the network thread, which are described below.
The buffer was not timed without them.
We did not time uneven traffic, a full catalog, or reads of buffered files.

This is where the CPU went in the last two runs, in microseconds a write. The compiler's figure includes the load generator's.

| threads | before | with the buffer |
|---|---|---|
| HTTP loops and requests' own threads, which check the file | 517 | 399 |
| the store | 488 | 47 |
| Raft and the log | 345 | 407 |
| applying, on three replicas | 274 | 291 |
| compaction and packing | 100 | 114 |
| the JIT compiler, which was still busy after 45 s | 217 | 238 |

We had guessed that removing the store would halve the cost. It removed what the store's own threads had cost and little more, and the log took a part of that back for carrying the bytes.
The number of syncs for a write fell only from 1.45 to 1.2, and that of packets from 6.2 to 5.1. What remains is mostly the wake-ups of Raft and the log, and the check of the file.

## The choices

**The shard names the file.** The first plan let the gateway name it, and kept each file's place in the row of its path. Packing would then have sealed the open chunk and rewritten blocks of paths.
A number in the name makes all that unnecessary. One get finds a buffered file, one seek finds a pack, a listing is a scan, and packing touches no entry. The name also holds the write id,
because a rebuild can issue a number twice, and a part of the table's id, so that a copy in another table is an ordinary object.

**Only forgetting frees a file.** The plan had dooming free it, to spare the collector. Going through the collector means that pins, holds, drops and a backup's hold need no new rule.

**Packing has its own queue.** As compaction's last step, it would have needed a second path for tables with compaction turned off.

**A full buffer refuses nothing.** The commit stores its files and is sent again. So a bound for each table and one for the shard are enough, and there is no share for each tenant.
A write that overflows sends its bytes through the log for nothing, which we accept because it means that packing has stalled.

**A column family of their own halves the rows' background work.** `FileLifeBenchmark` with `-Dattached=5000` counted one replica's CPU for a file's whole life, with 150 busy tables beside 750,000 idle files.
These are single runs, made side by side on a loaded machine.

| where the bytes are | RocksDB's threads | in all |
|---|---|---|
| in the store, which is not counted | 9 µs | 163 µs |
| among the other rows | 87 µs | 279 µs |
| in a second family, neither compressed nor cached | 44 µs | 217 µs |

The rows' keys begin with 0xFE, so the second family is one range, and a scan that crosses into it simply goes on there. Blob files were not tried: the scrubber would have had to learn to verify them.

The families are flushed atomically, since RocksDB's own log is off. The replication tests' state machine puts every other row in the second family,
so their copies, rebuilds, exports, damaged files and erasures all cover it.

**A tiny file is checked on the network thread.** That saves two hand-overs for a file of up to 1,024 values. Its gain was not measured by itself.

**The log keeps 512 MiB, as before.** The plan was to keep 4 GiB, since 4,000 files a second fill 512 MiB in about 25 s, and a node that is away for longer must copy rows.
But a node reads its whole log when it starts, so every restart would have paid. Neither side of that was measured.

## Events

A post of a few events is the commonest real write, so a batch's small files are attached to its commit too. We compared the builds before and after with
`bench ingest --rate 3000 --events-per-post 10 --tables 300 --seconds 20 --warm-up-seconds 20`. Three nodes and the load shared six cores of a busy machine.
The CPU is the nodes' own, over about 14 s near the end of each run. Every run's check passed. The runs are in the order in which they were made.

| build | CPU for a post | without the JIT compiler | p50 | p99 |
|---|---|---|---|---|
| stored | 17.7 ms | 12.1 ms | 42 ms | 285 ms |
| attached | 13.0 ms | 8.6 ms | 24 ms | 261 ms |
| stored | 17.7 ms | 11.6 ms | 37 ms | 277 ms |
| attached | 13.5 ms | 8.3 ms | 10 ms | 249 ms |
| stored | 17.2 ms | 11.4 ms | 28 ms | 266 ms |
| attached | 14.8 ms | 9.5 ms | 15 ms | 253 ms |

Attaching saved 14 to 26% of the CPU. Only the direction can be trusted: the code was far from fully compiled, the cores were nearly full, and the runs were too short for packing, which adds some cost back.
The first attempt made `CollectionTest` hang. The tests' worker had been given a store whose calls were intercepted as the gateway's, and the test passed once it had its own.

## What it costs

- Reading a small posted file needs its table's shard. A pinned reader gets 503 while that shard is down, where it used to need only the store.
- A rebuild that loses a commit loses its file too. At first it [also lost files that had been repacked](../bugs/rebuild-lost-repacked-files.md) since the surviving copy was made.
- The nodes wrote 31 to 33 KB to disk for each write, against 28.

## What the tests taught us

The simulation catches a packer that reports a pack which the store never confirmed. At first it missed a second planted bug in 300 seeds, in which files that arrive during a turn are freed with the others.
A turn took a few simulated milliseconds, so hardly a commit ever came in between. The simulated packer now stalls there, and the fourth seed catches the bug.
