# Merging by columns

## The problem

A merge of about 74 small files cost 22 ms of CPU on all nodes: half in the child, a third in the worker, and the rest in applying. We aimed at 4 ms for 64 files. **That is missed.**

[Earlier](compaction-cost.md) we had found that copying rows was only 2 to 4% of the worker's time, and had concluded that columns would gain nothing. The rows are indeed cheap. What they need around them is not:
Thrift's objects for each footer and page header, Parquet's readers for each column of each file, and Iceberg's writer for each output.

## Options

| option | why not, or why |
|---|---|
| Join the inputs' row groups as they are | No value is touched, but the output has 64 row groups and all their footers, which is what compaction is meant to cure. |
| Merge by columns in the worker | It saves the pipe. A tenant's bytes would then reach native decompressors in the node. |
| The child sends columns, and the worker writes with Parquet's page store | It keeps the library's writer, whose set-up was half of the worker's time. |
| Keep each table's plan in the child | A table comes back after minutes, among thousands. A cache by content would hit in the benchmark, which has few shapes, and seldom elsewhere. |
| **The child appends plain values to columns, and returns the file with its statistics** | One exchange, and the node parses nothing. |

Footers and page headers are read onto the [tape](footer-pass.md) that uploads use. Which column is which, and whether a copy is exact, is decided by the same code as for rows, once for each distinct schema in a merge.
The merge by columns refuses nothing. It gives up on whatever is unusual, or ends its child, and the merge by rows then finds the file to blame. So there are two ways to merge, and the second way to work out bounds that we had feared.
`ColumnMergeTest` holds them together. On generated files of every flat type, it compares rows, the entry's statistics, the footer and the size with those of Iceberg's writer. It also flips 3,000 bits, after each of which the merge must give up or give the rows that the other reader gives.

Outputs of 2,048 rows or more get dictionaries where values repeat, as before. They have one page for each column, and no column index, which would say nothing more than the footer.

## What it costs

One thread gave 600 new tables a turn each, over the real catalog in memory and with a real child. Each had 64 files of about 30 columns and 3 rows. Old and new ran side by side, once, on 8 cores of a machine with a load average of 60 to 100.
These are the medians of the last 200 turns, without the JIT.

| | worker, and one replica's applying | child | both | the worker's allocation |
|---|---|---|---|---|
| by rows | 7.3 ms | 4.1 ms | 11.4 ms | 4.4 MB |
| by columns | 5.0 ms | 3.9 ms | 8.9 ms | 3.0 MB |

**So the gain is a fifth.** The child now also writes the output, in the time that it took to decode rows. Larger files should gain more, and we did not time them.

We also profiled 25 s of `bench mixed --steady --rate 600` on 10 quiet cores, with 0.16 stolen. It had about 320 merges, if each took 74 files. This is one run, with no old one beside it.

| for a merge | ms |
|---|---|
| the child, which had made only one or two hundred merges | 5.1 |
| its JIT | 7.1 |
| the worker | 2.6 |
| all listings of files and changes, with those of readers and engines | 2.7 |
| removing and sealing the inputs, on three replicas | 2.1 |
| reading them from the store | 0.9 |

That is 13 ms without the JIT, Raft, transport and the output's upload. The same profile gave expiry 0.9% of the nodes' samples, collection 0.9%, finding due work 0.4% and the followers' appliers 5%. Packing hardly ran.
Half of expiry is RocksDB's reads of cold rows. At full size on nine servers, rewriting the store's packs was 2.8%, half of it in looking up each object's row. We changed none of these.

The child's part by step, in ms for 64 files of about 30 columns, with a sleep of 3 ms before each merge. This is one run, on a machine with a load average of 100.

| merges so far | parsing the layout | the first file, and matching its columns | the other 63 | writing the output |
|---|---|---|---|---|
| 100 to 200 | 1.04 | 1.40 | 2.13 | 1.76 |
| 400 to 800 | 0.56 | 0.58 | 1.08 | 0.85 |
| 800 to 1,600 | 0.39 | 0.46 | 1.08 | 0.82 |

A further file costs 17 µs, most of it for decoding its footer. Half of the output's time is Zstandard, at 13 µs a page. The JIT took as much CPU as the merges in that run.

## Wrong turns

- We expected the child to take about 1 ms, by counting bytes. The 63 further files do. We had left out what a turn pays once, and how long that stays uncompiled.
- Attaching a profiler to a child tripled the children's CPU in a cluster, and gave almost no samples. We suspect that its greeting on standard output broke the exchange, so that a cold child took over.
- We first fetched all inputs before renewing the pin, and a test that stalls each fetch lost it.

## What stands in the way

- What is paid once a merge runs cold, and takes some hundreds of merges to be compiled. That is 0.9 ms in the child at best, and 2.4 ms in a node's first minutes.
- The catalog decodes a table's open chunk five times for a merge: for the changes, for the listing, and on each replica for the commit.
- The store looks up and reads each input apart, at about 12 µs each.
- Nested columns, deletes, sorting, widened types, delta encodings and merges of over 8 MiB still go by rows.
