# Where the time goes at full size

## The questions

We wrote these down before borrowing machines. The main job at full size is the `mixed` load at 10,000 writes a second, on nine servers of 8 cores, beside a catalog of 300,000 tables.
One machine of 32 cores cannot run it. Earlier runs on nine servers had an empty catalog, and counted only busy cores.

1. At that size, how much of each server's time is computing, sending, on disk or waiting, and for what? Are some servers last, and why?
2. What did the rewrite of the write's front, of compaction's looks and of an engine's visit change in that account?
3. What did followers that take their leader's rows, the cheaper store, the wider pool for long work, and the spreading of a slow node's shards by load change in it?
4. Does a real power loss, of one server and of all nine, lose anything that was acknowledged under that load? One machine cannot drop unsynced writes.

## Method

Each server and each of three generators was a virtual machine with 8 AMD EPYC cores and 32 GiB. Traffic went through tunnels that use the machines' own cores, so a round trip took 2 ms. A sync took 0.7 ms.
Nodes had no TLS, and default settings but for `request-key.seconds=30`.

    tallyhouse bench scale --seed-only --node-config F
    tallyhouse bench mixed --steady --rate 10000 --seconds 180 --history-every 50 --stagger 8 --node-config F --part I/3 --start-at T
    scripts/sample-machine.py record SAMPLES      # on every machine

The seeded catalog had 300,000 tables, 20 million snapshots and a million dropped tables, and the load added 33,000 busy tables with 1,000 snapshots each.
The run lasted three minutes and not ten, and only one table in 50 had its 60 days of history. async-profiler ran on one server for 30 s.

**The limit.** A prototype that does only the essential work of a write takes 0.35 ms of CPU. With 1.59 files a write, statistics, upkeep, and the engines' and readers' shares, we estimate 1 ms, which is 10 of the 72 cores.
A commit needs two round trips and a sync, or 4.7 ms, and a whole write twice that. A third of the writes are due on one tick. If all 72 cores serve those 3,333 at 0.35 ms each, the last waits 16 ms more.
So the limit of the p99 is about 5 ms for a commit that goes ahead of uploads, and 25 ms for a whole write.

## Before the rewrites

This is commit `4c02d3cf`, run once. Every acknowledged commit was there exactly once. A miss counts as 30 s.

| | measured | the limit |
|---|---|---|
| **how long it took** | | |
| writes acknowledged, of 10,000 a second | 7,191 a second; 20% missed | 10,000 |
| CPU for a native write, whole mix | 6.3 ms, or 49 cores | 1 ms, or 10 cores |
| **single requests,** typical and slowest 1% | | |
| waiting in the generator for a connection | 138 ms; 30 s | 0 |
| upload, with that wait | 591 ms; missed | 4.7 ms; 21 ms |
| commit | 116 ms; missed | 4.7 ms; 5 ms |
| whole write | 969 ms; missed | 9.4 ms; 25 ms |
| an engine's load and append, with the wait for its table's last one | 33 s; 150 s; 44% missed | 6 steps of about 5 ms |
| **a command at its leader,** mean on the median server and on the worst | | |
| queued | 4.4 ms; 14 ms | 0 |
| replicating | 19 ms; 50 ms | 2.7 ms |
| applying, with its queue | 4.7 ms; 15 ms | 0.05 ms |
| **servers finished,** after the last write was due | half by 6.5 s, eight of nine by 9.6 s, the last by 19.6 s | 25 ms |
| **a server's 8 cores,** the median of nine over the 180 s | | |
| computing in user code | 4.8 | |
| computing in the kernel | 1.65 | |
| sending and receiving, in interrupts | 0.25, for 45 MB a second | |
| idle, waiting for the disk | 0.04; the disk was busy 23% of the time, with 70 MB a second | |
| idle otherwise | 0.76 | |
| stolen by the host | 0.19, but 3.0 and 1.5 on two servers | |
| threads that waited for a core, on average | 15, of which 2.9 were HTTP loops | |

A server counts as finished when its HTTP loops and appliers fell under half a core.

**The machines were busy computing.** Neither disks nor the network were near a limit. These are the cores of the median server, by thread.

| threads | cores | what the profile shows |
|---|---|---|
| HTTP loops | 0.95 | a commit's JSON, the footer for the receipt, and the layers around both |
| the garbage collector | 0.76 | 1.1 GB allocated a second, in a heap of 3 GiB of which 1.0 to 1.9 GB was live; 0.65 GB was live before the overload |
| applying, as follower and as leader | 0.66 | Two fifths are RocksDB's `get`, and half of those look for a request key that is absent. |
| RocksDB's flushes and compactions | 0.63 | |
| long work | 0.53 | listings, rendering and collection |
| the store's writer, relay, index and checkpoints | 0.67 | A third of the writer's time looks for keys that are absent. |
| the JIT | 0.31 | It was still compiling 17 minutes after the start, and 3 minutes into this load. |
| Raft, its log and the transport | 0.45 | |
| virtual threads and shard reads | 0.29 | |

**Why the last were last.** The hosts of two servers took 3.0 and 1.5 of their cores. Those two found themselves slow, eleven times in all, and gave up their leaderships.
The other seven were already full. The busiest then answered 1,308 commits a second and the slowest 149, and the server that finished last was one that had taken shards over.
So moving the slow machines' work cannot help until the others have cores to spare. Each machine must be given less to do.

On one machine of 32 cores, at 3,000 writes a second with the engines in one burst, the same commit gave 6.7 and 83 ms for a commit, and 24 and 247 ms for a whole write, at 5.8 ms of CPU.
Builds were running beside it, so that is worse than the quiet runs in the manual.

## After the rewrites

The second set of machines was faster than the first, and seeded the catalog in 60% of the time. So we ran `4c02d3cf` again on it, after `935eb825`, each once and on a new cluster.
The new code had a heap of 6 GiB, which is now the default on such machines. Every acknowledged commit was there exactly once in both runs.

| | `4c02d3cf` | `935eb825` | the limit |
|---|---|---|---|
| **how long it took** | | | |
| writes acknowledged, of 10,000 a second | 8,640; 4.4% missed | 9,842; 0.8% missed | 10,000 |
| CPU for a native write, whole mix | 4.7 ms, or 44 cores | 4.1 ms, or 40 cores | 1 ms |
| files compacted for each write, of about 1.6 | 0.45 | 0.91 | |
| **single requests,** typical and slowest 1% | | | |
| upload | 122 ms; missed | 48 ms; 2.7 s | 4.7 ms; 21 ms |
| commit | 29 ms; missed | 17 ms; 1.5 s | 4.7 ms; 5 ms |
| whole write | 230 ms; missed | 83 ms; 8.3 s | 9.4 ms; 25 ms |
| an engine's load and append | 30 s; 95 s; 33% missed | 0.94 s; 34 s; 8.6% missed | 30 ms |
| **a command at its leader,** median and worst server | | | |
| queued | 1.8 ms; 6.5 ms | 1.4 ms; 5.5 ms | 0 |
| replicating | 7.2 ms; 22 ms | 7.8 ms; 21 ms | 2.5 ms |
| applying | 2.0 ms; 7.9 ms | 1.1 ms; 4.5 ms | 0.05 ms |
| **servers finished:** half, eight of nine, the last | 3.5, 10.5 and 11.5 s | 0.5, 1.5 and 1.5 s | 25 ms |
| **the median server's 8 cores** | | | |
| computing in user code; in the kernel | 4.25; 1.62 | 3.39; 1.76 | |
| sending and receiving, in interrupts | 0.26 | 0.28 | |
| idle for the disk; otherwise | 0.06; 1.33 | 0.10; 1.62 | |
| stolen; from all nine together | 0.35; 4.3 | 0.38; 6.7 | |
| threads that waited for a core | 11.6 | 7.9 | |
| **its threads** | | | |
| the store | 0.77 | 0.80 | |
| RocksDB's flushes and compactions | 0.53 | 0.67 | |
| HTTP loops | 0.76 | 0.63 | |
| long work | 0.60 | 0.51 | |
| applying | 0.56 | 0.50 | |
| Raft, its log and the transport | 0.46 | 0.47 | |
| the garbage collector | 0.76 | 0.27 | |
| the JIT | 0.23 | 0.22 | |

The new code did more with fewer cores: 14% more writes, twice the compaction and 38% more engines' appends. But about half a core of each server's saving is the collector's, and most of that is the larger heap.
**We are four times above the limit in CPU, and 300 times at the p99.**

**The heap by itself.** One generator of an earlier run started late, so that run had two thirds of the load, beside that generator's seeding. Two of its servers had 6 GiB and seven had 3 GiB.
The collector used 0.13 and 0.15 cores on the two, and 0.31 to 0.88 on the others. So a node's heap is now a fifth of its machine's memory, from 3 to 6 GiB. It costs 3 GiB on a large machine.
That run missed 0.6% of its writes, with a commit p99 of 0.6 to 1.3 s and 6.7 cores stolen.

**Why the last were last.** The median server now has cores to spare, so this is the tail. Three servers lost 1.2 to 2.1 cores to their hosts, and gave leaderships away.
Those did not spread evenly. Servers answered between 247 and 1,662 commits a second, and ended with 3 to 13 shards. On two of them, a listing took 3 s on average, against 13 to 113 ms on the others.
Many refused loads and listings named the same two shards, which changed leaders several times. We did not find out whether those hold the largest and the backfilled table, of which about half of the loads failed.

## After sharing rows and a cheaper store

This is commit `468741eb`, run once by the same method on a third set of machines. Their round trip was 3 ms, and their hosts took more. We did not run the earlier code on this set, so **the run shows no gain, and cannot show a small one.**
Every acknowledged commit was there exactly once.

| | `935eb825` | `468741eb` | the limit |
|---|---|---|---|
| **how long it took** | | | |
| writes acknowledged, of 10,000 a second | 9,842; 0.8% missed | 9,388; 2.1% missed | 10,000 |
| CPU for a native write, whole mix | 4.1 ms | 4.2 ms, or 41 cores | 1 ms |
| files compacted for each write | 0.91 | 0.87 | 1.6 |
| **single requests,** typical and slowest 1% | | | |
| upload | 48 ms; 2.7 s | 84 ms; missed | 4.7 ms; 21 ms |
| commit | 17 ms; 1.5 s | 34 ms; missed | 4.7 ms; 5 ms |
| whole write | 83 ms; 8.3 s | 146 ms; missed | 9.4 ms; 25 ms |
| an engine's load and append | 0.94 s; 8.6% missed | 1.0 s; 8.5% missed | 30 ms |
| **servers finished:** half, eight of nine, the last | 0.5, 1.5 and 1.5 s | 1.5, 2.5 and 2.6 s | 25 ms |
| **the median server's 8 cores** | | | |
| computing in user code; in the kernel | 3.39; 1.76 | 3.72; 1.65 | |
| sending and receiving, in interrupts | 0.28 | 0.24 | |
| idle for the disk; otherwise | 0.10; 1.62 | 0.11; 1.39 | |
| stolen; from all nine together | 0.38; 6.7 | 0.93; 9.2 | |
| threads that waited for a core | 7.9 | 12.1 | |
| **its threads** | | | |
| the store | 0.80 | 0.82 | |
| HTTP loops | 0.63 | 0.67 | |
| RocksDB's flushes and compactions | 0.67 | 0.62 | |
| long work | 0.51 | 0.58 | |
| Raft, its log and the transport | 0.47 | 0.49 | |
| applying | 0.50 | 0.46 | |
| the JIT; the garbage collector | 0.22; 0.27 | 0.27; 0.25 | |

Applying and RocksDB each fell by under a tenth, far less than their own benchmarks promised. Rows were shared: two servers each took over 1.2 million entries from their leaders, counting the seeding.
Metering's classes were in 26 of one server's 7,267 samples, or 0.4%.

**Why the last were last.** A third of the missed writes fell in the first ten seconds, on nodes that had just been seeded. One server lost 2.6 cores to its host.
Shards were spread evenly three minutes after the run, with 6 to 9 led by each server. But three shards refused requests as "not keeping up", and 60% of the largest table's loads failed.
We take it that those shards held the large tables, whose readers all meet on one leader, but did not confirm it.

## Real power losses

The same nine servers then founded a new cluster on volumes that drop unsynced writes when their power is cut.

    tallyhouse bench commit --live-uploads --rate 6000 --tables 3000 --seconds 120 --part I/3 --start-at T

One server lost power 25 s into the run, and all nine 45 s later. Each was started again within ten seconds, without its marks in `/dev/shm`, as after a reboot.
Eight served again 8 to 17 s after their start, and the ninth after 29 s. No operator was needed, and no node logged an error.
**All 585,330 acknowledged commits were there exactly once,** and `check` found no problem in 79,877 objects. This was the plain load in an empty catalog, since those volumes hold only 8 GiB.

## One machine

    tallyhouse bench mixed --steady --engines-together --rate 5000 --history-every 50 --stagger 8 --seconds 60

These ran alternately on 32 cores, in this order, with no full-size catalog. The host was busy during the first three.

| build | cores stolen | writes missed | commit, p50 and p99 | whole write | CPU | compacted | engines missed |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 6.6 | 18.9% | 68 ms; missed | 6.1 s; missed | 5.6 ms | 0.56 | 77% |
| `935eb825` | 5.7 | 1.7% | 61 ms; missed | 287 ms; missed | 4.2 ms | 0.88 | 71% |
| 0.5.0 | 5.9 | 3.4% | 60 ms; missed | 570 ms; missed | 4.7 ms | 0.48 | 79% |
| `935eb825` | 1.35 | none | 13.5; 106 ms | 58; 373 ms | 4.4 ms | 1.69 | 40% |
| 0.5.0 | 1.0 | 46 | 34; 241 ms | 180; 1,108 ms | 4.5 ms | 0.62 | 60% |
| `935eb825` | 1.4 | none | 12.5; 117 ms | 54; 400 ms | 4.4 ms | 1.74 | 44% |

In the quieter runs the p99 is halved. The CPU for a write is the same, since the new code spends what it saves on the compaction that the old one left undone.

## One machine after the wider pool

The same command ran alternately on 32 cores, in this order, with under 0.1 cores stolen. The old side is `c6b0fe91` with today's generator, whose engines ask as stock engines do. The new side is `eb78593e`.

| build | commit, p50 and p99 | whole write | CPU | compacted | engines missed | their p50 |
|---|---|---|---|---|---|---|
| old | 6.3; 92 ms | 38; 436 ms | 4.30 ms | 2.03 | 23% | 26 s |
| new | 9.5; 130 ms | 52; 653 ms | 4.06 ms | 1.86 | none | 12 s |
| old | 5.0; 63 ms | 21; 339 ms | 4.18 ms | 1.70 | 4% | 18 s |
| new | 7.4; 161 ms | 44; 542 ms | 3.83 ms | 1.72 | none | 10 s |
| old | 5.2; 51 ms | 22; 298 ms | 4.20 ms | 1.92 | 8% | 17 s |
| new | 6.9; 91 ms | 33; 373 ms | 3.94 ms | 1.82 | none | 10 s |

A write costs 6% less, the burst drains almost twice as fast, and no engine fails. **But the commit's p99, which is our main number, doubled at the median of the runs.**
The suspect is [the wider pool](engine-bursts.md): a low priority does not stop long work from sharing a core's second thread, its caches or the collector. Many changes lie between the two sides, and we have not isolated it.
We then took [a width between the two](engine-bursts.md#a-pool-that-narrows-to-three-places). Its p99 was 77 to 137 ms, so the whole pool explains a part of the rise at most.

## Release 0.6.0 against earlier ones

The same command ran alternately on 32 cores, in this order, with the seeds 301 to 303. The new side is `c4dc5afd`. Every run passed its check.

| build | cores stolen | commit, p50 and p99 | whole write | p99 of 50 to 500 files | CPU | compacted | engines missed |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.14 | 20.6; 175 ms | 102; 504 ms | 13.0 s | 4.54 ms | 0.97 | 53% |
| new | 0.02 | 5.8; 129 ms | 25; 622 ms | 158 ms | 3.87 ms | 1.78 | none |
| 0.5.0 | 0.00 | 15.8; 124 ms | 77; 440 ms | 8.4 s | 4.55 ms | 1.10 | 52% |
| new | 0.01 | 5.8; 100 ms | 23; 304 ms | 179 ms | 3.96 ms | 1.89 | none |
| 0.5.0 | 0.02 | 23.2; 169 ms | 103; 634 ms | 26.3 s | 4.57 ms | 0.90 | 59% |
| new | 0.28 | 6.6; 71 ms | 26; 366 ms | 186 ms | 3.94 ms | 1.74 | none |

The median commit is three times as quick, large commits fifty times or more, and a write costs 14% less while almost twice as much is compacted. **The p99 of small writes, which is our main number, gained little for sure.** It was lower in each pair, but the ranges overlap.
The last run of 0.5.0 missed two large commits. The second new run refused 118 commits and 120 uploads in its warm-up, and 33 uploads of engines at a time that we did not keep.

Each side ran its own generator and launcher. The new generator gives engines' commits their own connections, asks for gzip, and builds large commits off its driver's thread. The new nodes have heaps of 6 GiB, and the old ones 3. We did not separate those effects from the server's.

The first version ran the plain load, which is all that it has. Its stolen cores are the host's count of waiting, over the whole run.

    tallyhouse bench commit --live-uploads --skew 0 --rate 4000 --tables 600 --warm-up 20 --seconds 15

| build | cores stolen | commit, p50 and p99 | upload, p99 | CPU |
|---|---|---|---|---|
| `283c433` | 0.39 | 74; 759 ms | 600 ms | 4.72 ms |
| new | 0.02 | 2.4; 6.2 ms | 7.2 ms | 2.65 ms |
| `283c433` | 0.09 | 39; 305 ms | 287 ms | 5.02 ms |
| new | 0.02 | 2.4; 6.0 ms | 6.8 ms | 2.48 ms |
| `283c433` | 0.03 | 34; 202 ms | 169 ms | 4.96 ms |
| new | 0.01 | 2.3; 5.8 ms | 6.6 ms | 2.37 ms |

The old version was much slower than [on another machine](measurements-0.4.md), and we do not know why. Release 0.4.0 had 5.9 to 10.7 ms and 2.2 to 2.6 ms of CPU there, so this load shows no gain since.

## Release 0.6.0 inside a tick and a burst

    tallyhouse bench mixed --steady --engines-together --rate 2200 --history-every 50 --stagger 8 --seconds 60 --seed 301

This is `cf39d874`, run once on 14 cores, with 3,968 engines in the burst. Builds and tests filled the machine's other 18, and the host took 0.25 cores. Nothing was refused, and every answer was right.
We read the cores' idle time every 25 ms.

**The limit.** A commit needs one sync of 0.4 ms, four packets and eight wake-ups, or about 1 ms. At 0.35 ms a file, a tick's 733 writes fill the 14 cores for 30 ms. At 3 ms a visit, the burst needs 12 s of one core.

| | 0.6.0 | the limit |
|---|---|---|
| **single requests,** typical and slowest 1% | | |
| commit of one file | 27; 332 ms | 1 ms |
| the commits' p99 in a typical second before the burst; in the worst 10 s | 56; 511 ms | 1 ms |
| whole write of one file | 67; 974 ms | 2; 30 ms |
| a reader's load with its manifest list | 142 ms; 27 s | 3 ms |
| **engines finished:** half, 99%, the last | 16, 29.6 and 30.0 s after they began | 10 ms |
| CPU for a native write: the nodes; the generator | 4.3; 0.65 ms | 1 ms |
| **idle cores, of 14** | | |
| in a tick's first 100 ms; its next 100; between ticks | 2.5; 3.4; 4.8 | 0 while work waits |
| the same in the burst's first 10 s | 1.3; 1.3; 1.2 | 0 |
| **the generator's cores,** before and in the burst | 0.9; 2.0 | |
| its threads that waited for a core | 0.5; 6.0 | |
| **safepoints** of each node, in all; the longest | 470, 800 and 935 ms; 25, 183 and 251 ms | |

Other programs' nodes got into this run's samples of threads. In a later run at 1,700 a second, the nodes' threads ran on 7.0 cores and 8 more waited for one, the disk was busy two thirds of the time, and a sync took 0.4 ms.

**Why the last were last.** They waited for cores. A tick's uploads came back as a wave of commits, and the burst filled the machine. The two longest safepoints spent all but 5 ms waiting for some thread to stop.
Cores idle beside waiting threads partly because each node is confined to its own. [What we did about it](commits-first.md) has each step's times.

## After pacing uploads and raising commits

    tallyhouse bench mixed --steady --engines-together --rate 5000 --history-every 50 --stagger 8 --seconds 60

These are single runs on 32 quiet cores, each on another host and with another seed, so they show where the time goes and not a gain. The last column also kept four places for long work in place of three, which we did not keep. Every answer was right, and no native write was refused while it was timed.

| | 0.6.0 | [commits first](commits-first.md) | and four places | the limit |
|---|---|---|---|---|
| cores stolen | 0.02 | 0.01 | 0.09 | |
| **single requests,** typical and slowest 1%, in ms | | | | |
| commit | 5.7; 56 | 3.7; 59 | 8.2; 127 | 1 |
| its p99 in the worst 10 s | 110 | 153 | 415 | 1 |
| its p99 in most seconds before the burst; in it | | 7 to 11; 10 to 43 | 21 to 57; 17 to 112 | 1 |
| whole write, p99 | 238 | 382 | 1,466 | 20 |
| **engines finished:** half and 99%, in s | 11.5; 25.4 | 14.2; 27.5 | 19.6; 15% failed | 0.01 |
| CPU for a native write: the nodes; the generator, in ms | 3.9; 0.73 | 4.0; 0.71 | 4.5; 0.75 | 1 |
| **idle cores** in a tick's first 50 ms; between ticks | | 7.3; 12.0 | 5.4; 6.6 | 0 while work waits |
| in the burst | 3.3 | 4.3 | 4.0 | 0 |
| **cores in the burst,** and threads that waited for one | | | | |
| the generator | 6.2 | 5.1; 4.8 | 4.2; 5.6 | |
| HTTP loops | 3.1 | 3.3; 4.2 | 3.2; 5.6 | |
| long work | 3.5 | 3.8; 5.2 | 2.9; 8.8 | |
| RocksDB's compactions | 2.2 | 1.9; 0.5 | 2.9; 1.9 | |
| leaders' appliers | 1.8 | 1.8; 1.9 | 1.7; 2.4 | |
| the store's writer and relay | 1.8 in the whole run | 1.9; 1.9 | 2.0; 2.2 | |
| the longest safepoint, in ms | | 42 | 82 | |

**Why the last were last.** In the second column, the first three timed seconds had p99s of 64, 221 and 141 ms, and no later second had over 43. No safepoint was that long, and we did not find the cause.
In the burst about twenty threads wait for a core while four cores idle. Each node is confined to twelve cores, and the kernel often wakes a thread on a busy one.

## Release 0.7.0 against 0.6.0

The same command ran alternately on 32 cores, as root, in this order, with a new seed each time. The new side is `60b174e0`. Every run passed its check, and no native write was missed. Times are in ms unless they say otherwise.

| build | cores stolen | commit of one file, p50 and p99 | worst 10 s | whole write | CPU | engines, p50 and p99 | missed | readers' p99 |
|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 0.02 | 5.4; 48 | 97 | 23; 261 | 4.03 | 12.8; 26.8 s | none | 20.7 s |
| new | 0.01 | 3.9; 59 | 134 | 27; 434 | 4.01 | 14.6; 28.2 s | none | 0.67 s |
| 0.6.0 | 0.08 | 6.0; 71 | 126 | 24; 281 | 3.84 | 9.7; 21.8 s | none | 17.9 s |
| new | 0.04 | 4.4; 32 | 82 | 30; 391 | 4.10 | 15.1; 30.0 s | 1,028 of 8,889 | 20.7 s |
| 0.6.0 | 0.01 | 5.3; 60 | 114 | 21; 268 | 3.91 | 10.7; 22.9 s | none | 17.9 s |
| new | 0.00 | 3.6; 20 | 31 | 22; 370 | 3.99 | 12.3; 24.7 s | none | 0.36 s |
| the limit | | 1; 1 | 1 | 2; 20 | 1 | 0.01 s | | 0.003 s |

| cores in 6 s of the burst | 0.6.0 | new |
|---|---|---|
| idle | 3.6 to 4.0 | 3.5 to 3.9 |
| the generator | 5.8 to 5.9 | 5.4 to 5.6 |
| long work | 3.6 to 3.8 | 3.3 to 3.6 |
| HTTP loops | 3.0 to 3.1 | 3.3 to 3.4 |
| appliers | 1.6 to 1.8 | 1.7 to 1.8 |
| RocksDB's compactions | 1.2 to 1.8 | 1.5 to 2.3 |
| Raft | 0.8 to 1.0 | 1.1 to 1.2 |

The median commit is 30% quicker. A typical second's p99 fell from about 17 to 10 ms before the burst, and from about 40 to 21 in it. The whole run's p99 halved at the median of the runs, but the ranges overlap, and **every target is missed.**

**Two things got worse.** The whole write's p99 rose by half, which is the price of [pacing uploads](commits-first.md). The burst drains more slowly, and once passed the 30 s for which loads may wait. We did not separate that cause.
We suspect the commits' higher priority: long work got about 8% fewer cores, while HTTP and Raft, which now make smaller batches, got half a core more. The readers' gain is the generator's, whose readers now have a credential that only reads.

### At 7,500 writes a second

This is the same command with `--rate 7500`, on `cf39d874` and `60b174e0` in turn. There was time for **only two runs of each.** All four passed their check. The target is that nothing is refused and a commit's p99 is 50 ms, and **both releases miss it, since the machine is overloaded.**

| | 0.6.0, runs 1; 2 | 0.7.0, runs 1; 2 |
|---|---|---|
| cores stolen | **1.30**; under 0.01 | 0.07; under 0.01 |
| acknowledged a second | 5,133; 6,555 | 6,751; 6,509 |
| timed writes that failed, of about 450,000 | 59,585; 6,984 | 1,841; 133 |
| writes refused as overload, with the warm-up | 1,920; 3,581 | none; none |
| a commit's p50, ms | 58; 44 | 22; 20 |
| its p99, ms | over 1% failed in both | 246; 175 |
| a whole write's p50, ms | 1,836; 446 | 395; 307 |
| its p99, s | over 1% failed in both | 25.5; 23.6 |
| engines that failed, of about 13,500 | 72%; 63% | 68%; 66% |
| readers' loads that failed | 38%; 9% | 5%; 8% |
| CPU for a write, ms | 3.95; 3.20 | 3.29; 3.22 |
| cores idle; of long work; of the generator | 3.1, 2.2, 6.3; 3.0, 2.4, 6.0 | 3.4, 2.2, 4.6; 2.9, 2.3, 5.1 |

Both acknowledged about 6,500 a second when the host was quiet, so the backlog grew. This release refused no write for load, and the wait went to uploads instead.
Its failed writes waited 30 s in the generator for a connection, or came so late that the benchmark's keys, which last 30 s, were too old. So its commit's p99 does not mean that it carries this load.

## What stands in the way

- **A few seconds of each run make its p99.** Each run of the new code had one to four seconds with a p99 over 75 ms, some before the burst and some in it. We did not find their cause. In the one such run whose safepoints we logged, none was that long.
- **Threads wait for cores while others idle.** In a burst about twenty wait, and four cores idle. Each node is confined to twelve cores, which we did not try to undo.
- **A burst of engines is bound by CPU,** at [about 17 ms a visit](cost-of-a-visit.md). It takes 25 to 30 s, which is too near the engines' patience. In a run of smaller bursts, six places for long work drained them two fifths faster, at a cost to commits that the noise hid.
- **The profile is flat.** [No method of ours has 4%,](commits-first.md#a-writes-cpu) and the largest are system calls. One log for the store and Raft has not been built, and [a commit still passes eight wake-ups](after-the-tick.md).
- **The low priority gives way under this load.** Seven of nine servers ran long work at the usual priority for nearly the whole run, because [its guard](priorities.md) saw starvation.
- **A tick's uploads** need [80 ms or more](upload-front.md) in the store alone, against 30 ms for the whole write.
