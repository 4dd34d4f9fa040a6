# The path of a small write

## The problem

The figure that we first published, a p99 of 6 ms, is the commit alone: files uploaded beforehand, on one machine, before
compaction begins. A user's write is an upload and a commit, and later a share of a compaction, an expiry and a delete. This
page follows that whole cost. [benchmark.md](benchmark.md) says how it is timed.

## Where it stood

One run of `df8cc4a`, which has the new benchmark and none of the changes below. Nine servers and three generators had 8 cores
each, with a median round trip of 1.9 ms through tunnels that use the same cores. The catalog held only the busy tables. Snapshots
and request keys lasted 30 s.

    ./tallyhouse bench commit --steady --skew 0 --rate 10000 --tables 30000 --seconds 120 --part N/3 --start-at T

| | p50 | p99 | p99.9 | floor |
|---|---|---|---|---|
| commit, ms | 8.6 | 30.6 | 57.4 | 4.2 |
| upload, ms | 16.7 | 50.8 | 89.5 | 4.2 |
| whole write, ms | 26.5 | 66.1 | 109.6 | 8.5 |

A write cost 3.84 ms of CPU, 16.5 packets, 2.0 flushes and 41 KB written. None of 1.2 million was missed, and all were there
once. **This was no steady state, though we asked for one:** only 0.52 files were compacted for each one written, and the tables
that were due grew from 2,265 to 11,164. The true cost is higher.

A server's threads, in cores, at the median of the nine:

| threads | cores | ms a write |
|---|---|---|
| applying, as leader and as follower | 0.78 | 0.70 |
| requests on virtual threads, mostly uploads | 0.64 | 0.58 |
| transport | 0.45 | 0.41 |
| the store's writer | 0.40 | 0.36 |
| reads of the shards, by maintenance | 0.31 | 0.28 |
| HTTP | 0.23 | 0.21 |
| Raft | 0.23 | 0.21 |
| RocksDB's compactions | 0.23 | 0.21 |
| the shared log | 0.14 | 0.13 |
| outside the node: the tunnels, and the kernel's workers | 1.8 | 1.6 |

No single part is most of it, so no single change can reach 0.5 ms. Two things surprised us. Maintenance's reads cost as much as
a leader's applying, though no client read anything. And a third of the samples in the applying threads were in parsing Protocol
Buffers messages. The tunnels charge by the packet, so on these machines fewer packets also free cores.

## The first round of changes

Three designs were tried: [cheaper compaction](compaction-cost.md) with reads of many objects at once, [a write in one call](one-call-write.md),
and [a cheaper small upload](small-uploads.md), whose two halves were both withdrawn. Replication's frames and the catalog's rows are untouched.

**On one 32-core machine,** three nodes, alternating with `55aa3a4`, three runs each, in two series:

    ./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 2400 --stagger 80 --seconds 40

| | CPU a write, µs | of that in children | commit p99 | whole write p99 | packets |
|---|---|---|---|---|---|
| `55aa3a4` | 4,296, 4,196, 4,397 | 137 to 156 | 7.9, 7.9, 9.5 | 25.8, 26.7, 27.8 | 16.4 |
| `d4018a7`: compaction's changes | 3,645, 3,653, 3,665 | 32 | 7.7, 6.7, 8.1 | 24.0, 23.3, 24.2 | 16.1 |
| `55aa3a4` again | 4,186, 4,121, 4,337 | 133 to 161 | 7.1, 7.3, 12.3 | 20.7, 23.3, 32.8 | 16.7 |
| `899505e`'s code: with the relay and the redo log | 3,493, 3,527, 3,377 | 33 | 6.6, 6.7, 6.4 | 15.6, 17.2, 16.7 | 13.1 |

Compaction's changes save 15% of a write's CPU. Part of that is simply fewer, larger merges. The withdrawn changes would save about 4% more,
and a quarter of the whole write's wait. In most pairs the older commit waited longer for the host's cores, which flatters the latencies.

**On nine machines,** with the first section's command, one run each. All but the first row ran on the same machines.

| | commit p99 | whole write p50 / p99 | CPU, ms | packets | compacted a write |
|---|---|---|---|---|---|
| `df8cc4a` | 31 | 26 / 66 | 3.84 | 16.5 | 0.52 |
| `d4018a7`: compaction's changes | 84 | 64 / 188 | 4.41 | 11.3 | 0.98 |
| the same, in one call | | 41 / 126 | 4.23 | 11.4 | 0.98 |
| `1121ddb`: with the relay | 67 | 43 / 124 | 4.24 | 10.4 | 0.96 |
| `899505e`'s code: and the redo log | 57 | 33 / 101 | 4.11 | 11.1 | 0.98 |

**The number got worse.** The old code skipped half of its compaction, and with it half of the collection; the new one does nearly all, and
the machines are full. The warm-up also changed, so that 1.4 million more files had been written by then. Packets fell only because full machines
batch more. Nothing here shows whether the old code, made to keep up, would have been better or worse.

What grew, in cores a server: applying from 0.78 to 1.09, and RocksDB's compactions from 0.23 to 0.48. Both are the price of putting each short-lived
file into the sorted rows and taking it out again. With maintenance's reads, that is 1.9 of a node's 4.9 cores, which makes keeping appends out of
those rows the next design to try. Maintenance also does not yet yield to commits when the machine is full.

## The second round of changes

Each has its own page, with what it gained by itself in a loop: [the tail of appends](append-tail.md), [finding due work](due-work.md),
[RocksDB's rule for deletes](growing-rows.md#it-was-mostly-our-own-rule), [sending in rounds](frames.md), [an upload's messages](upload-messages.md),
[the store's redo log](store-log.md), [fair shares](fair-shares.md) and [one commit path](commit-threads.md#a-shortcut-not-a-second-implementation).
They were built at the same time, and on whole clusters only the redo log was timed by itself.

**On one 32-core machine,** with the command above, alternating, three runs each:

| | CPU a write, µs | commit p50 | commit p99 | whole write p50 | whole write p99 | packets | flushes |
|---|---|---|---|---|---|---|---|
| `d4018a7` | 3,550, 3,618, 3,648 | 2.1, 2.5, 2.2 | 6.8, 60, 7.2 | 7.3, 8.6, 7.5 | 20, 174, 23 | 15 to 16 | 1.3 to 1.5 |
| `f2bf85a` | 2,161, 2,251, 2,320 | 2.4, 2.5, 2.7 | 6.4, 6.4, 7.6 | 8.6, 8.6, 9.2 | 16, 17, 21 | 8.0 | 1.2 to 1.3 |

CPU fell by 38%, and packets by half. The old code's second run waited 149 s for the host's cores, against under 20 for the others. The commit's p99 did not move,
and the median write is a millisecond slower, which is the price of waiting to share packets and syncs. The whole write's p99.9 was worse in two runs: 84 and 110 ms,
against 34 and 56 in the old code's quiet ones. We suspect the store's checkpoints. Part of the gain is owed to the benchmark's 30 s of retention, at which a busy table is now tidied a tenth as often.

**What it cost elsewhere,** also alternating, three runs each, with the commands in [the record of runs](earlier-measurements.md#the-commit-alone):

| | `d4018a7` | `f2bf85a` |
|---|---|---|
| the commit alone at 10,000/s: CPU, µs | 864, 852, 852 | 696, 721, 654 |
| its p99 | 6.4, 4.5, 4.4 | 5.2, 5.2, 4.8 |
| one table at 10,000/s: p50 | 8.5, 8.5, 6.6 | 9.2, 13.2, 12.3 |
| its commits refused | none | **0, 2,755, 897** |
| its objects collected a write | 0.26, 0.24, 0.28 | 0.10, 0.08, 0.08 |
| a load's p99 | 66, 64, 54 | 18, 22, 19 |
| the load and its list: p99 | 86, 93, 86 | 89, 108, 105 |
| the slowest of those | 162, 172, 169 | 333, 397, 301 |

**One hot table got worse,** and is not mended: its shard now refuses commits as overloaded, and its collection falls further behind. We have no profile of it. The suspects are the longer
commands of collection and compaction, and the shard's new queue. **A load is quicker only because its wait moved** to the reading of its list; together they are no quicker on this table.

**On nine machines,** one run each. The second and third rows share their machines; the others each had their own.

| | commit p50 / p99 | whole write p50 / p99 | CPU, ms | packets | flushes | round trip p99 | most cores stolen |
|---|---|---|---|---|---|---|---|
| `d4018a7`, from above | 19 / 84 | 64 / 188 | 4.41 | 11.3 | 1.07 | | |
| `5465721`: all but the gathering of uploads; 50 s | 8.3 / 28 | 22 / 82 | 3.44 | 9.0 | 1.09 | 8.4 | 0.9 |
| `e68ec02` with 18 shards in place of 72; 50 s | 8.9 / 37 | 24 / 96 | 3.31 | 8.7 | 1.02 | 9.1 | 0.9 |
| `f2bf85a`; 90 s | 13 / 197 | 42 / 374 | 3.51 | 6.7 | 0.83 | 45 | 2.6 |
| `46b36c2`; 120 s | 9.2 / 94 | 30 / 169 | 3.26 | 7.0 | 1.03 | 23 | 2.9 |

The commit's p99 was about four times the bare round trip's in all four, so these hosts cannot show a p99 of 10 ms, nor whether the last changes helped it. We replaced three
starved machines once, and their successors were starved too. They do show that one slow server of nine sets the tail: nothing moves leadership or uploads away from it.
Few large groups gained about 4% of CPU, which is within the noise.

The profile of one server at `f2bf85a`:

| threads | share | ms a write |
|---|---|---|
| the store's disk: writer, checkpoints, index, packs and feeds | 21% | 0.74 |
| the two HTTP ports | 21% | 0.73 |
| applying, as leader and as follower | 16% | 0.55 |
| transport, Raft and the shared log | 18% | 0.64 |
| the garbage collector | 9% | 0.32 |
| maintenance's reads, merges and other virtual threads | 9% | 0.30 |

**We are 16 times from the limit of 0.2 ms, and the profile is flat.** The catalog's share fell by more than half, as the loop had promised. The store's did not fall, and the collector's
grew. Code that takes 10 µs in a loop takes several times that here, where each of a dozen threads wakes for one or two requests with cold caches; in the first of these runs about a fifth of the samples were in system calls.
We guessed that ZGC or small pages were part of that. They are not: one node at 3,000 writes a second cost 1,136 µs a write under ZGC, 1,155 under Shenandoah, 1,148 under G1, and 1,233
under ZGC with huge pages for its heap, in one run each.

What we would try next, in order:

- **Fewer threads on a write's path,** so that each wake-up finds more work: both ports and the transport on the same few loops, and the store's votes in the shared log's sync.
- **A store that keeps short-lived objects out of its index,** as the tail does for the catalog, with no heap object for each edit.
- **For mixed traffic, rendering.** Copying a busy table's existing entries into new manifests was 9% of that profile, and the collector 14%.
- **Moving leadership off a slow machine.**

A cluster that was founded again with the same secret, while a generator of the old one still ran, once told a new tenant that its credential was revoked. We think that the old tokens
named the same tenant ids, and have not checked.

## The third round of changes

```
./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 2400 --seconds 40
```

We ran `f414e311`, which has the write path of 0.3.0, and `f75baf8e` alternately on 32 idle cores. **These runs time all of the round's changes together.** Times are in ms.

| | before | after |
|---|---|---|
| nodes' CPU a write | 2.78, 2.57, 2.35 | 2.43, 2.35, 2.25 |
| commit in its worst 10 s, p50 | 3.36, 2.82, 2.55 | 3.06, 2.71, 2.57 |
| the same, p99 | 8.59, 7.28, 6.57 | 7.83, 6.99, 6.88 |
| commit in its worst second, p99 | 10.5, 9.1, 8.1 | 10.2, 8.0, 10.6 |
| whole write in its worst 10 s, p50 | 10.8, 9.5, 8.9 | 7.8, 7.0, 6.8 |
| the same, p99 | 21.8, 18.2, 18.0 | 16.9, 15.2, 15.3 |
| upload, p50 | 6.95, 6.40, 6.10 | 4.21, 4.02, 3.90 |
| upload, p99 | 14.9, 13.5, 13.2 | 10.7, 10.4, 10.3 |
| packets a write | 8.0, 8.0, 8.1 | **8.7, 8.7, 8.7** |
| flushes a write | 1.14, 1.25, 1.31 | **1.38, 1.47, 1.48** |
| cores that the host took away | 0.42, 0.01, 0.00 | 0.12, 0.00, 0.01 |

No write was missed, and each was there exactly once. We kept only the end of each report, so the percentiles of commits and whole writes are those of the worst 10 s of the 40.

The clear gain is the upload, which is 2.4 ms shorter at the median, and with it the whole write. The commit's latency did not move.
CPU fell in each pair, by 13%, 8% and 4%, but both sides got cheaper from run to run, and the new median lies just inside the old range. **So a gain in CPU is likely but not established,**
and a write still costs 4.7 times the target of 0.5 ms. Packets rose by 9% and flushes by 18%. We think that shorter waits make smaller batches, and have not checked.
