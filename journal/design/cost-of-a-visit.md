# What an engine's visit costs

## The problem

A visit is a load, a read of the manifest list, three uploads and a commit. A burst of them [is bound by CPU](engine-bursts.md#what-stands-in-the-way), and the target is 6 ms of the nodes' CPU for each.
It fell by about a fifth, of which our changes are perhaps a third. **The target is missed about threefold,** and this entry says why.

## Method

Three nodes and the generator shared 14 cores of a machine whose other cores were full. async-profiler sampled every process each 2 ms. We sorted the stacks of the burst by part, and took away what each part had used in as many calm seconds before it.
The compilers' share is the least sure, since their calm rate varies. Every visit was the first to its table, on nodes that had served only about a hundred before. Each column is one run.

    ./tallyhouse bench mixed --steady --engines-together --rate 200 --burst 3000 --history-every 50 --stagger 2 --warm-up 12 --seconds 20 --seed 1

## The account

In ms for each of 3,122 visits, over the three nodes. The second column also has other changes of this release, above all the scheduler's. The third is the second's code with only 100 snapshots in each table.

| | 0.6.0 | with the changes below | a tenth of the history |
|---|---|---|---|
| history: reading it in the shard | 0.96 | 0.89 | 0.14 |
| history: listing it on the node | 0.96 | 0.70 | 0.52 |
| history: writing two replies | 1.46 | 1.21 | 0.72 |
| the shards' other reads | 1.36 | 0.96 | 1.09 |
| rendering the list | 0.60 | 0.48 | 0.60 |
| reading the engine's manifests, and checking its commit | 1.90 | 1.57 | 1.77 |
| the scheduler, and parking virtual threads | 1.16 | 0.79 | 0.88 |
| other long work: handlers, credentials, waking threads | 2.74 | 2.50 | 2.64 |
| applying three commands | 1.13 | 0.81 | 1.72 |
| Raft and its log | 1.60 | 1.08 | 1.61 |
| the store | 1.53 | 1.13 | 1.32 |
| messages between nodes | 1.66 | 1.04 | 1.23 |
| HTTP and S3 | 2.15 | 1.80 | 2.29 |
| the collector | 1.78 | 1.28 | 0 |
| timers and the rest | 0.60 | 0.50 | 0.47 |
| **all but the compilers** | **21.6** | **16.7** | **17.0** |
| the compilers, beyond their calm rate | 4.4 | 5.1 | 7.2 |
| a visit's p50 and p99, in s | 7.2; 11.5 | 6.6; 10.9 | 6.3; 10.3 |
| cores stolen | 0.21 | 0.15 | 0.11 |

Parts that nothing changed differ by a fifth between runs, so only the lines that we name below are gains. One to two of the 14 cores were idle in each burst.
Beside 1,000 writes a second, 0.6.0's visit cost 15.8 ms and 2.8 of compiling, since its uploads and commands then share their syncs.

**The profile is flat.** Apart from RocksDB's reads and the waking of threads, no method of ours has over 0.2 ms with all the library code that it calls. A visit is six requests, two reads of shards, three commands and about ten wake-ups of a job, and each runs code that is cold in the caches.

## What each change gained

| change | by its own stacks, in ms for a visit |
|---|---|
| The shard sends a history as LZ4 blocks of 64, which the node keeps as they came. It used to send 260 KB, which the node copied and compressed. | Signing fell from 0.49 to 0.21, and all messages by about 0.6. Packing moved from the node to the shard. |
| A load leaves its schema and specs for the commit's checks, which read them again. | One read of the shard fewer: 0.1 in its handlers, and its messages. |
| A commit may use what its load learned for 14 minutes, not 15 s. | One read fewer after a long job or queue. It was counted, and not timed. |
| [Notes of uploads](../bugs/upload-notes-shared-a-lock-with-long-work.md) take no lock. | No CPU. It is for the commits beside a burst. |

Our first form compressed a whole page and unpacked it in the catalog's client. That left the node's own copy and compression in place.

## What we did not keep, or did not build

**A history that is stored already encoded was priced, and not built.** It could at best make a long history as cheap as a short one, since the blocks at each end and the logs must still be written.
The table's third column is that bound: 1.4 ms of history and 1.3 of the collector, and a p99 that is 6% shorter, which is within the noise.
For that, every commit to any table would render and deflate JSON, each snapshot would take 40 to 90 more bytes, and the text of a summary would become a stored format.

**Checking an append against the head alone** saves nothing. The commit's reply must hold the whole history, so a node that has lost it fetches it either way, and such fetches were 0.01 ms of a visit.
It would also give up the check that the snapshot's id is new.

**One command for the hold and the list's note** would save about 0.7 ms of a first visit, by estimate. But a load cannot tell Spark, which gets guarded lists, from Trino, so it would often render the wrong one. An engine's later visits have neither command.

**Holds of ranges.** A hold's four rows cost 0.5 ms of a visit on all replicas together. They are not why [the store grows for a day](an-hour-with-defaults.md#what-did-not-level-off).
By estimate, five loads a second that each keep 50 small files in three copies are most of its 0.24 GB a minute, and engines' discarded manifests are the rest. The promise needs those files, and a range would keep more of them.
Ranges would about halve the catalog's bytes for holds. We left that, since it changes what decides a deletion.

**Less inlining.** The optimizing compiler had a core of each node throughout the burst, spread over 1,475 methods. We gave each of one cluster's nodes other options, so that all had the same load and noise. These are seconds of CPU.

| | as it is | a list of library methods that are never inlined | `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9` | 60, 500 and 6 |
|---|---|---|---|---|
| 200 writes a second, the burst: all; compiling | 51.6; 16.7 | 47.0; 14.1 | 35.0; 7.4 | |
| 1,000 a second, the first 20 s | 58.8; 23.6 | | 45.4; 10.7 | 45.4; 8.1 |
| its next 20 s | 34.1; 6.3 | | 29.9; 2.8 | 32.8; 2.4 |
| its burst | 54.1; 10.5 | | 52.0; 6.0 | 53.8; 4.4 |

The first row looked like the answer. But once the write path is compiled, the other threads cost 4 to 9% more, which at 5,000 writes a second is about what the compiler saves. With the first compiler alone, seeding stalled, since it has no instructions for SHA-256.

## The generator

Its engine cost 7 to 9 ms a visit: about 1.7 in Iceberg's own writers, 1.0 in skimming the load, 0.5 in inflating it, 1 in sockets and 2 in its compiler.
It now inflates a reply straight into an array of the right size, which saves under 0.2 ms. We kept Iceberg's writers and the parse of the whole reply, since anything else would be another load, or check less.

Readers now have a credential that only reads. That moves them out of the engines' queue, so **their figures are not of the same load as 0.6.0's.**

## Width on 32 cores

There long work used under a core of each node in a burst, though it had three places. We guessed that its 24 open jobs mostly waited for commands, and that more of them would help. **That was wrong.**

One run of the mixed load at 5,000 writes a second had a burst of 3,600 engines every 24 s, with a variant for each. The host took 0.03 cores. Nothing failed, every answer was right, and 3.3 to 4.0 cores were idle in each burst.
The first three bursts were mostly first visits, and the nodes grew warmer throughout.

| burst | variant | engines' p50; p99, s | p99 of a commit; a whole write; a reader's load and list, ms |
|---|---|---|---|
| 1 | at least 72 open jobs | 9.2; 17.3 | 32; 465; 2,629 |
| 2 | as it was | 6.3; 15.2 | 80; 798; 1,942 |
| 3 | 72, and at least six places | 2.2; 8.6 | 168; 1,869; 890 |
| 4 | as it was | 4.5; 11.0 | 235; 736; 747 |
| 5 | at least 72 open jobs | 5.8; 12.3 | 73; 585; 2,979 |
| 6 | 72, and at least six places | 1.5; 5.8 | 108; 466; 962 |
| 7 | as it was | 2.1; 10.2 | 72; 422; 1,514 |
| 8, half as long | at least 72 open jobs | 2.8; 7.1 | 143; 588; 1,005 |

Six places drained a burst about two fifths faster, probably because a thread of low priority keeps its place while it waits for a core. What they cost a commit is lost in the noise of two bursts.

**On 32 cores the release as a whole drains a burst more slowly than 0.6.0:** [a p99 of 25 to 30 s against 22 to 27](where-the-time-goes.md#release-070-against-060). The account above was taken earlier, before uploads were paced. We did not separate the causes.

## What stands in the way

A p99 of 1 s needs 2,250 visits a second, which on a dozen spare cores is 5 ms for the nodes and the generator together. With a tenth of the history, and not counting the compilers, they still needed 17 and 4.6.
Only fewer requests' worth of layers would get there: the three uploads and one command alone cost about as much as two native writes.
