# History in deflated blocks

## The problem

Iceberg's protocol sends a table's whole history with every load, and again with the reply to every commit. At 1,000 snapshots that is 620 KB.
Once the mixed benchmark seeded such histories, a burst of 5,400 engines took 21 to 23 s at the median for a load and an append.

A node kept each snapshot's JSON twice, as characters and as bytes, and a third time in a cache of whole documents. That was 1.7 MB a table,
so about 120 histories and 45 documents fitted. Each new version was written out again, snapshot by snapshot. In a burst, a history could also
be evicted between an engine's load and its commit, and was then fetched from the shard and encoded again.

## The floor

A load after one commit must encode one snapshot and copy the reply. With a compressed reply of about 100 KB, and 10 GB/s for a copy, that is about
20 µs. A node that has never seen the table need only fetch those 100 KB too, if the shard stored them ready, which it does not.

## What we built first

[The present design](#writing-straight-from-the-rows) keeps the idea of these blocks, and makes them differently.

- Every 32 consecutive snapshots become a `SnapshotBlock`. It holds their JSON and their part of `snapshot-log`, deflated once, and no other copy of the text.
- Each piece has a deflater of its own and ends with a sync flush, so pieces can be joined in any order. `SplicedText` puts the fresh parts of a reply between
  them as stored blocks, and works out the gzip checksum from those of the pieces. A reply runs no compressor.
- A block is used only if all its snapshots are shown unchanged. One that expiry has cut, or in which a restore or a stand-in changes a snapshot, is inflated
  and written one by one. So the rules of ancestry are still in one place, and know nothing of blocks.
- The form with Spark's guarded names is deflated when it is first asked for.
- The cache of whole documents is gone, and history has its memory.

We reasoned about these alternatives, and built none of them.

| alternative | why not |
|---|---|
| Compress each reply in the HTTP server | It pays for deflating the whole history on every load, and saves no memory. |
| One gzip member for each piece | It needs no arithmetic on checksums, but some decoders stop after the first member. |
| Keep plain blocks beside the deflated ones | It would spare clients without gzip, and take four times the memory. |
| Deflate the fresh parts too | It costs CPU on every reply, and those parts hold credentials beside text that others choose. |

The block's size of 32 and the fastest level of deflate were first guesses. We timed no others.

## One load

A throwaway program loaded 40 tables of 1,000 snapshots from a catalog in memory, with random snapshot ids and row counts. It measured its thread's CPU,
including the catalog's read. Old and new ran alternately on a shared machine, whose speed changed between runs.

| | before | after |
|---|---|---|
| heap for a table | 1,722 KB | 198 KB |
| reply with gzip | 621 KB | 111 KB |
| load after a commit, with gzip, µs | 667, 1,045, 1,014 | 264, 467, 293 |
| load of an unchanged table, with gzip, µs | 136, 186, 202 | **198, 340, 231** |
| load after a commit, without gzip, µs | 616, 963, 1,033 | **1,183, 2,004, 1,616** |
| load of an unchanged table, without gzip, µs | 131, 185, 211 | **1,118, 1,746, 1,451** |
| first load on a node, ms | 8.3, 8.5, 10.2 | **8.3, 13.7, 12.0** |

The bold figures are what the change costs. Forty tables all fitted the old cache of documents, which was its best case. A client without gzip now makes
the node inflate the history for each reply. Iceberg's Java library and PyIceberg accept gzip; we did not measure what inflating costs them.

A warm load is still over ten times the floor. It walks the small records of all snapshots several times, inflates the block that expiry has cut, and writes
100 entries of `metadata-log`. The cache charges each block for its guarded form in advance, so by estimate it holds 600 such tables. That is five times as
many as before, and far from 30,000.

## A burst

```
./tallyhouse bench mixed --steady --engines-together --rate 1000 --burst 600 --history-every 50 --stagger 8 --warm-up 12 --seconds 28
```

About 1,450 engines each load and append to another table within 4 s. That is a quarter of the burst above, which we did not run again. We ran `fbfb55fc`
without and with this change alone, alternately, on 32 idle cores. Every run passed its checks. Times are in ms.

| | before | after |
|---|---|---|
| an engine's load and append, p50 | 3,213, 2,499, 3,097 | 723, 1,271, 1,328 |
| its p99, where the target is 1,000 | 4,940, 4,342, 5,485 | 1,273, 2,445, 2,497 |
| a native commit of one file, p99, where the target is 15 | 218, 174, 178 | 45, 57, 84 |
| native commits refused | 0, 0, 43 | 0, 0, 0 |
| a reader's load, p50 | 22, 21, 23 | 20, 21, 22 |
| its p99 | 799, 1,112, 1,647 | 201, 538, 463 |
| cores used by the nodes | 11.0, 10.4, 11.8 | 9.4, 9.5, 10.0 |
| reply | 622 KB | 37 KB |

Both targets are still missed. Seeded snapshots compress three times better than those with random ids, so the benchmark flatters the reply's size and the
number of tables that fit. A reader's median did not move, probably because most of its loads are a node's first of that table.

## What a burst still costs

These are flight recordings of CPU time on three nodes that shared four cores, at `--rate 200 --seconds 100`, one run each. The cores were saturated in
both runs, and some requests missed. The shares are of the seconds in which bursts were being served, and include the native writes of those seconds.
The compiler's, the collector's and RocksDB's own threads are not sampled. The whole was 81 s of CPU for 580 engines before, and 77 s for 656 after.

| | before | after | mostly |
|---|---|---|---|
| The catalog's other reads and commands | 16.4% | 18.0% | cold rows and cursors in RocksDB |
| The store | 14.8% | 16.2% | syncs and the index |
| Replication | 11.7% | 11.9% | writing the log and rows |
| Stacks with no frame of these parts | 9.2% | 8.6% | Netty's loops and sockets |
| Rendering | 6.2% | 7.2% | writing manifests and lists |
| Importing an engine's commit | 5.6% | 6.1% | reading Avro and its headers |
| The gateway, and the rest of the Iceberg code | 5.9% | 6.1% | parsing JSON |
| Messages between nodes | 5.0% | 5.6% | writing to sockets |
| The S3 front | 4.4% | 4.2% | |
| History: fetching it from the shard | 7.3% | 4.4% | parsing and serializing each snapshot |
| History: encoding it | 5.4% | 3.4% | summaries and JSON |
| Compaction and collection | 2.7% | 2.8% | |
| Admission | 1.9% | 1.9% | reading the machine's idle ticks |
| History: writing replies | 3.3% | 1.7% | inflating the oldest block |
| History: deflating it | | 1.5% | |
| Holds, without their log entries | 0.3% | 0.3% | |

We expected history to be most of a burst. It was 16% of this profile, or 22 ms an engine, and is now 11%, or 13 ms. Most of the gain is in fetching and encoding
less often, and not in the reply. For the engines' own work, the order is now this:

1. A node's first sight of a history takes 11 ms an engine, while the request is admitted as one small read. Blocks that the shard stores deflated would remove most of it.
2. Rendering takes at most 8 ms an engine, since readers' renderings are counted too.
3. Importing takes 7 ms.
4. Admission and holds use little CPU themselves. This profile does not show how long requests wait in them.

A scheduler cannot price a load by its route, since the same request costs 0.3 ms on a warm node and 10 ms on a cold one.

## How we know that the document is the same

`ShownHistoryTest` runs seeded commits, expiry, tags, restores and reads of older versions on two nodes. It compares each load with one written from the
catalog's snapshots without any block, and has the JDK unpack the gzip form. All three seeds failed when we made a block check only its first and last snapshots.
We also ran one seeded history through the old and the new code. Its 2,700 documents, of 122 MB in all, had the same digest once times were counted from the
start. `test_pyiceberg.py` checks which values of `Accept-Encoding` get gzip.

## Writing straight from the rows

The blocks made a warm load cheap, but with 30,000 busy tables nearly every load is a node's first. We had planned to make the blocks outlast the heap. Thinking it through, we built neither way of doing so.

| option | why not, or why |
|---|---|
| Keep the blocks on each node's disk | Each node still pays in full for its first sight of a table, and for every snapshot since its last visit. Erasure would have one more place to reach. |
| Have the shard store deflated blocks | Every commit would pay for JSON and zlib on three replicas, also in tables that no engine reads. Machines' zlibs differ, and so would the replicas. |
| **Make the first sight cheap** | It serves any number of tables, and stores nothing. |

A first load parsed each snapshot, built a string for it, and had zlib search those strings for repeats. None of that is needed.

- A node keeps the snapshots as the shard sent them. `SnapshotCursor` reads the numbers in place, and only a snapshot that is no plain append is parsed. Each adds one object to the heap.
- `HistoryWriter` knows where its text repeats, since each field looks like the same field of the snapshot before. It passes those positions to `HintedDeflater`, which checks each one and searches for nothing.
  Our [earlier deflater](engine-requests.md#what-we-tried-or-considered-and-did-not-keep) had to find them in finished text.
- The text passes through a buffer of 32 KB, so a compressed reply never has its 600 KB in memory.

We guessed that this would take 0.4 ms, and so deleted the blocks. It took 1.4, which made a warm load seven times as dear as before. So `WrittenBlocks` keeps the stretches of 64 snapshots that a
compressed reply has written anyway. The commits are "Write a history straight from the catalog's bytes" and the one after it.

A throwaway program loaded tables of 1,000 snapshots from a catalog in memory, half of them with engines' random ids. The figures are its thread's CPU in µs, with the catalog's read. Each is one run on a busy machine.

| | zlib's blocks | straight from the rows | with blocks kept |
|---|---|---|---|
| first load, gzip | 4,911 | 2,203 | 2,510 |
| first load, plain | 6,254 | 1,418 | 1,725 |
| later load, gzip | 183 | **1,396** | **333** |
| later load, plain | 1,075 | 738 | 859 |
| allocated by a first load with gzip, KB | 7,431 | 1,392 | 1,380 |
| reply with gzip, KB | 85 | 82 | **89** |

The bold figures are worse than before. The last column also writes digits four at a time, which gained nothing that we could see through the noise. A first load is still about a hundred times the floor of 20 µs.
Its profile is flat: digits, short copies, reading varints and checking matches.

`MetadataTextTest` has the JDK unpack random text with random hints. `ShownHistoryTest` now also compares what Iceberg's parser reads with the snapshots as generated code parses them.
The one change to a document is that `operation` comes first in a summary.

The text of blocks is still kept, but [the snapshots themselves are now packed](engine-bursts.md#packed-histories).
