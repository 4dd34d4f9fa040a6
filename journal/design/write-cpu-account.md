# Where a two-step write's CPU goes, and shared ticks

## The problem

An upload and its commit cost 2.3 ms of CPU over their whole life, on three nodes at 4,000 a second. We aimed at 1.0 ms. [The last attempt](loops-and-ticks.md) could not tell its variants apart,
because each had a run of its own, and the host's speed changed by up to 70% between runs. Nobody had an account of the steady state on a quiet machine.

## Two ways to measure on a noisy host

- **Variants take turns within one run,** a second each in random order. The nodes read switches from a mapped file, and a script reads each thread's CPU from `/proc` every second.
  The commit "Put variants of the write path behind switches, to time them in turn" has both, and "Remove the write path's switches" removes them.
- **Each of the three nodes gets other options, or another build.** With an even load they do the same work at the same moment. Threads that a change does not touch then agree to about 3%.

## The account

Two runs of 60 s on 32 idle cores, and two of 25 s with `--tick-ms 50`, in which the same writes come in bursts of 200. Each figure is the mean over all the variants below, in µs a write.

    ./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 1200 --warm-up 25

| threads | at random times | in bursts |
|---|---|---|
| HTTP, both ports | 341, 356 | 226, 237 |
| Raft | 230, 238 | 117, 123 |
| the store's writer | 229, 237 | 113, 124 |
| the store's relay | 181, 186 | 49, 53 |
| applying as leader | 157, 165 | 110, 117 |
| applying as follower | 124, 130 | 117, 121 |
| the shared log | 119, 120 | 44, 47 |
| the store's index reads, feeds and checkpoints | 110, 117 | 83, 94 |
| merges and collection, with their reads and messages | 146, 150 | 158, 173 |
| the compilers | 93, 97 | 124, 123 |
| RocksDB's flushes and compactions | 44, 43 | 21, about 10 |
| the garbage collector | 20, 22 | 24, 27 |
| the pool of virtual threads | 18, 18 | 17, 19 |
| **all, with child processes and the rest** | **1,925, 1,994** | **1,326, 1,394** |

On six crowded cores at 1,500 a second, 23% of the nodes' CPU was in the kernel, child processes took 55 µs, and a write made 15 switches between threads.

We had suspected the collector, RocksDB's own threads, spinning carriers and the three hashes of an upload. Together they are under 5%. Maintenance is about a fifth, counting its part in the appliers and the store's writer.

**About 0.6 ms is the price of doing little at a time:** wake-ups, syncs, packets and cold caches. The other 1.35 ms remains when all of those are shared by dozens of writes.
So no arrangement of threads can reach 1.0 ms. That rest is flat. Its largest parts are RocksDB's look-ups of keys that are not there (about 5% of the whole), and reading, checking and planning a commit (6%).

## The variants

CPU is that of the threads on the write's path, which are the first seven rows above. Each figure is the median of a variant's seconds in one run, of which it had five, or two in bursts.
So the p99s are those of a typical second, in ms, and differences under about 50 µs or 1 ms are noise. A third run, from which the host took 6 cores, ranked the CPU much the same.

| variant | CPU | commit p50 | commit p99 | whole write p99 | in bursts: whole write p50 |
|---|---|---|---|---|---|
| as before, with four HTTP loops | 1,506, 1,505 | 2.4, 2.3 | 6.1, 6.6 | 14.9, 14.3 | 15.1, 15.8 |
| two loops | 1,444, 1,510 | 2.3, 2.5 | 6.7, 7.2 | 14.5, 13.8 | 16.8, 16.9 |
| a loop for each port | 1,455, 1,480 | 2.4, 2.4 | 6.9, 6.2 | 13.9, 13.1 | 17.2, 17.9 |
| uploads on the relay's loop, and one loop for the API | 1,357, 1,406 | 2.4, 2.5 | 6.3, 7.4 | 14.1, 17.3 | 18.4, 18.8 |
| Raft's rounds on a shared tick of 1 ms | 1,441, 1,490 | 2.6, 2.7 | 6.0, 6.8 | 14.6, 15.1 | 15.1, 15.1 |
| that, the leader's sync waits for the follower's, and no spares | 1,464, 1,508 | 2.6, 2.6 | 6.5, 6.3 | 13.5, 13.9 | 15.5, 15.7 |
| **the same, with spares** at 6 ms | 1,376, 1,424 | 2.6, 2.6 | 6.1, 6.1 | 12.1, 13.7 | 15.9, 15.2 |
| the same, on a tick of 2 ms | 1,291, 1,383 | 3.1, 3.3 | 6.7, 6.9 | 13.5, 14.9 | 15.4, 15.8 |
| **the store's sends and syncs on a shared tick of 2 ms** | 1,382, 1,472 | 2.3, 2.3 | 5.7, 5.6 | 12.9, 13.2 | 15.1, 15.7 |
| one applying thread, and followers gather for 800 ms | 1,451, 1,522 | 2.2, 2.4 | 6.3, 7.1 | 12.2, 15.0 | 16.3, 17.0 |
| both ticks, and uploads on the relay's loop | 1,246, 1,277 | 2.7, 2.7 | 6.7, 6.4 | 13.2, 14.9 | 18.3, 18.5 |
| that, the API on Raft's loop, and one applying thread | 1,136, 1,216 | 2.6, 2.8 | 6.5, 7.9 | 12.9, 15.4 | 20.9, 20.3 |

## What we chose

**Both ticks, which we [later removed](#a-quiet-run-and-the-ticks-removal).** A tick of each node's own had gained nothing before. What is new is that ticks fall on multiples of the wall clock, so all nodes send at the same moment. A holder then syncs once for both partners,
and a leader's entries ride with the sync that it makes as a follower. The store's tick also shortened the commit's p99, probably because the disk has fewer flushes to do.
Spares stay at 3 ms: Raft's and the log's threads took 307 and 315 µs with that, against 299 and 311 at 6 ms, and 370 and 378 without ticks.

Raft's tick adds 0.25 ms to the median commit. It is used only while commands often overlap, so a lone client never waits for it. Four clients that send without a pause already do. **All our nodes shared one clock.** On machines whose clocks differ by a millisecond, ticks are only a fixed gap, and will save less.

**Not fewer threads.** The fewest would save about 0.2 ms more, but make a burst last a third longer, and a commit's p99 in it was 17 to 19 ms against 9 to 16. Real writers flush on the second, so bursts set the p99 that users see.
Loops that hand requests to a pool only while they are behind might have both. We did not build that, since large transfers would also have to leave the relay's loop.

## The cost of a sync

8 KiB and `fdatasync`, 1,500 times each in turn, on ext4 without a journal:

| the file was filled in writes of | CPU, µs | wait, µs |
|---|---|---|
| 1 MiB, as the shared log's was | 201 | 786 |
| 256 KiB, as the store's is | 166 | 715 |
| **16 KiB** | 155 | 667 |
| 4 KiB | 156 | 642 |
| 1 MiB, and is then written with `O_DIRECT` and `O_DSYNC` | 147 | 619 |

Linux now caches a file in pieces as large as the writes that made them, and ext4 walks all the blocks of a piece to write one. The shared log is now filled 16 KiB at a time. Every variant above had small pieces too.

## The JVM's options

Each node had other options, on six crowded cores at 1,000 to 1,200 writes a second. These are single runs, in µs a write on that node.

| | all threads but the compilers' | the optimizing compiler |
|---|---|---|
| after 45 s: ZGC; generational Shenandoah; the parallel collector | 1,173; 1,127; 1,037 | 107; 99; 81 |
| after 60 s: as it is; without compact headers; with less inlining | 1,058; 1,098; 1,059 | 137; 116; 50 |
| after 330 s: as it is; with less inlining, in two ways | 1,247; 1,315; 1,306 | 61; 30; 26 |

So the cheapest collector would save 12%, and its pauses rule it out. Less inlining (`-XX:InlineSmallCode=1000`, with or without lower limits on size and depth) would flatter a benchmark of a minute, and cost a warm node 5%. We changed none of them.

## The store's writer

Four changes rest on the profile and on arithmetic. None was timed by itself.

| change | reason |
|---|---|
| Tombstones are purged a two-hundredth of the backlog at a time, and share the uploads' syncs. | A node purged a thousand at once, four times a second, and uploads waited behind each such batch. |
| A vote does not read from RocksDB the row that its promise has just read. | Those second reads were about 1.2% of the profile. |
| A checkpoint reaches the disk a megabyte at a time. | It was one sync of about 15 MB, on the disk that the commits sync to. |
| Small uploads that are relayed together keep their own connection. | In a burst their message passed 32 KiB, and went behind bulk transfers. |

## Old against new

`fad02a73` and `45fa278c` differ by this page's changes and one about footers. They ran alternately, with a short warm-up, on a host that took cores away.

    ./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 600 --stagger 5 --warm-up 20 --seconds 18

| | before | after |
|---|---|---|
| cores stolen | 12.7, 1.25, 0.13 | 2.82, 0.66, 1.53 |
| CPU a write, µs | 2,680, 2,390, 2,304 | 2,397, 2,302, 2,516 |
| the generator's | 468, 368, 350 | 377, 362, 395 |
| commit p50, ms | 13.9, 3.0, 2.5 | 4.1, 3.4, 3.8 |
| commit p99 | 50, 10.6, 6.7 | 16.5, 9.1, 11.0 |
| whole write p99 | 100, 22.5, 14.2 | 32.8, 18.2, 22.9 |
| flushes a write | 0.38, 1.24, 1.42 | 0.90, 1.05, 0.94 |

**These runs show no gain in CPU or p99.** The medians of CPU are equal, and p99 follows the stolen cores. Leaving out the first run, flushes fell by about a quarter, CPU over the generator's fell by 2 to 3%,
and the median commit rose by 0.5 ms or more, which is more than the switches had shown. The case for the ticks therefore rests on the variants that took turns, and needs a quiet run.
`replication.round-tick-us=1` turns Raft's ticks off. The aim of 1.0 ms is missed.

## A quiet run, and the ticks' removal

We then timed `706706b3` against the same code without both ticks, alternately, on a host that stole at most 0.01 cores. Without ticks, the store's syncs are again at least 1 ms apart.
Both sides fill the shared log 16 KiB at a time. No write was refused, and every check of the answers passed.

    ./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 1200 --stagger 8 --warm-up 25 --seconds 30

| | with ticks | without |
|---|---|---|
| CPU a write, µs | 2,215, 2,153, 1,987 | 2,163, 2,178, 2,100 |
| commit p50 on ten of the tables, ms | 3.02, 2.90, 2.68 | 2.40, 2.41, 2.32 |
| commit p99 on those tables | 6.9, 6.8, 6.7 | 6.3, 6.3, 6.0 |
| whole write p50, in the worst 10 s | 7.4, 7.1, 6.7 | 6.5, 6.5, 6.3 |
| whole write p99, in the worst 10 s | 15.1, 13.5, 14.3 | 12.5, 12.9, 12.8 |
| flushes a write | 1.17, 1.17, 1.16 | 1.56, 1.54, 1.55 |
| packets a write | 8.2 | 8.8 |

**The ticks lose.** The medians of CPU differ by 10 µs, and every latency is worse with ticks in every run. They do save a quarter of the flushes, which might matter on a disk that allows few, but we have measured no such disk.
So `087db93b` added them, and the commit "Remove the shared ticks" takes them out again, with the setting `replication.round-tick-us`.

Our mistake was to trust the variants that took turns. Each had five seconds in a run, and only the threads on the write's path were counted. That method can rank ideas, but it cannot replace a run of two builds.
