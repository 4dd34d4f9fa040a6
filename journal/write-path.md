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
