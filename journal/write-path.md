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
