# Compaction

## The problem

A busy table gains 28,800 files a day, and the cluster 1,000 a second. A partition must stay well under 500 files, a
row must be rewritten only a few times, and the files come from tenants, so they may hold anything.

## Which files to merge

| option | why not, or why |
|---|---|
| Merge all small files on each turn | The growing file is rewritten every turn: 450 times a day at 64 files a turn. |
| Tiers by bytes | A tiny file is mostly footer (37 KB for 20 rows of 100 columns), so a merge barely grows and may stay in its tier. |
| A level stored in each entry | A new field, which Iceberg engines' rewrites would not carry. |
| **Tiers by row count, in powers of 16** | Rows add up exactly, so 16 files of a tier always make one of a higher tier. It needs no state. |

A simulated day of one partition (`TiersTest`; 50 bytes a row, a 128 MB target):

| rows a file | files a turn | rewrites of a row | most small files at once |
|---|---|---|---|
| 1 | 64 | 2.56 | 95 |
| 100 | 16 | 3.99 | 53 |
| 100 | 64 | 2.56 | 95 |
| 10,000 | 64 | 1.99 | 69 |

Tiers leave up to 15 files each in yesterday's partition, for ever. So once a partition is quiet, its leftovers are
merged if the largest at least doubles. A trickle of 1,000 single rows, quiet after each, was rewritten 4.06 times and
ended in 6 files. At first a turn came back to such a partition by holding `compacted_through` just below its last change.
It now [waits in a list](compaction-looks.md).

## Row deletes

Both kinds become a bitmap of positions for each input before any row is copied. That solved three things at once:

- Equality deletes can be loaded in lots, so their number is not limited by memory.
- Their columns are read apart from the output's, with types taken from the delete file and widened as far as they go.
  A delete on a dropped column then needs no search through old schemas.
- Position deletes that arrive during a merge can be moved to the output by rank. Starting again would never finish
  under a stream of deletes; catching up takes only as long as the new deletes are.

We first meant to use any schema at least as new as the snapshot. A newer one is wrong too: if a delete on a column is
committed after the snapshot and the column is then dropped, an output without that column brings the rows back. The
job uses the snapshot's own schema. A restore during a merge can likewise undo a delete that has been applied, so the
catalog refuses the merge.

## Tenants' files

Iceberg's reader takes nanoseconds for microseconds and unsigned for signed, and replaces bytes that are not UTF-8.
That does little harm in a query, but compaction would make it permanent. Types are therefore checked first, strings
are copied as bytes, and a file that does not fit is left alone.

Parquet's decoders allocate whatever a length in the file says, and a node exits when it runs out of memory. One
changed number in a dictionary header ended a JVM with a 2 GB heap; in a cluster each worker would claim that table in
turn.

| option | why not, or why |
|---|---|
| Limit page and row group sizes, and catch the error | Our first version. The JVM exits before anything is caught. |
| Validate every length first | Footers, page headers, dictionaries, runs and deltas all have them; we could not show the list complete. |
| Run all of compaction in a child process | The best isolation, but the child needs the whole catalog and store interface. Worth doing once SQL's sandbox has one. |
| Rehearse each read in a child with a small heap | Our second version: the same code on the same bytes, so what fits there fits here. It decodes everything twice. |
| **Decode in a child with a small heap, and pass the rows back** | The node never parses a tenant's Parquet. A large file may fail after some rows are copied, and the merge then starts again without it. |

What rehearsal cost: CPU for each input file, in a merge of 64 from an in-memory store. One run each on a 32-core machine with a load
average of 75 to 110, so the columns compare only roughly. An earlier run with rehearsal took twice as long for 10 columns.

| input | without rehearsal | with it: worker + child |
|---|---|---|
| 20 rows, 10 columns, 4 KB | 0.4 ms | 0.5 + 0.2 ms |
| 20 rows, 100 columns, 37 KB | 1.3 ms | 2.1 + 1.4 ms |
| 20,000 rows, 20 columns, 1.7 MB | 89 ms | 129 + 39 ms |

Decoders and decompressors are kept for a whole job, and inputs are fetched 32 at a time. Merges run on platform
threads, because a virtual thread is not pre-empted and commits would queue behind it.

## Keeping up with tiny files

`bench steady` reached 1,250 and 2,712 files in a partition, against a limit of 500. A CPU profile of a node's compaction
under that load gave a third to reading footers and pages, a tenth to talking to the child, and 13% to parsing Hadoop's
default settings from XML, which Iceberg's writer did for every output. So the child now sends rows, a small file goes to it
with the request, the writer is kept from finding that XML, and outputs under 2,048 rows have no dictionaries.

For one merge from an in-memory store, after warming up. One run each, at a load average of 75 to 120:

| inputs | worker + child CPU, before | after | the worker's allocation, before | after |
|---|---|---|---|---|
| 64 of 4 rows, 100 columns | 93 + 45 ms | 31 + 44 ms | 57 MB | 8.2 MB |
| 64 of 4 rows, 10 columns | 24 + 8 ms | 12 + 9 ms | 9.9 MB | 3.0 MB |
| 4 of 4 rows, 60 columns | 20 + 4 ms | 8 + 3 ms | 6.9 MB | 2.7 MB |
| 16 of 20,000 rows, 20 columns | 1,916 + 570 ms | 1,556 + 920 ms | 1,070 MB | 874 MB |

Large files gain nothing in all: encoding the rows costs what the second decoding did. What is left in the child is spread
through Parquet's footer and page-header parsing, with no one place to cut.

We guessed that the limit was missed for want of throughput. The samples say otherwise. At 400 commits a second on the same
loaded machine, the busiest table reached 824 files in the first 36 s, and after that at most 276. The first merge in a fresh
worker and child costs 4.4 s of CPU, against 0.1 s some forty merges later, and at low priority on a full machine that is a long
wait. Threads now wait briefly for a warm child before they start a cold one, but that did not lower the peak there (814 before):
all four were started anyway. One full run on a quiet machine, with rows sent by the child but before the shared children, the
dictionaries and the ordering by files waiting, reached 696. 

Ordering the queue by files waiting was not enough either: 760. Two commits of 200 files can come within a second, so the wait must
be a fraction of that. Four changes went in together, and the next run peaked at 285, with nothing above 143 in its first 90 s:

- A worker rehearses a merge in memory when it starts, so its first child is warm.
- Crowded tables have their own queue and threads. When a day ends, all 300 tables come due for their leftovers at once.
- The reply to the commit that crowds a table wakes that node's worker, instead of a poll up to a second later.
- A child stays with a job between its files. Passing it to another table made it rebuild its decoders, and the waits for that started
  more cold children.

## What it costs at the `peak` load

At 5,000 commits a second on a busy machine, one node's two children took 8.7 s of CPU in 10 s, most of it in the one that had just
started. With the changes above there was one child, which took 1.7 s. Merging threads went from 1,540 samples to 509. One run each,
and a weak comparison: the machine was fuller during the second, which starves low-priority work. Part of that is work put off: a table that is not filling fast now waits for 128 files, or 30 s after 64, and the run lasted 32 s.

We first let such a table wait for 128 files or 15 minutes. A test that appends 75 slowly showed that this broke the documented turn
after 64. We thought that much larger merges would save little, since most of the cost was by file. [A later profile](compaction-cost.md) found otherwise.

## Priority

Merges and their children ran at nice 10, to keep out of commits' way. On a full machine that starved them when they were most needed: in
`bench steady` the busiest partition reached 1,810 files during the cold start, and 567 later. They now keep the node's priority and ask for a
[long time slice](scheduling.md), so a commit's thread still goes first. The next run peaked at 271, and commits' p99 was 17.7 ms against 24.8. That is one run
each, at load averages of 135 to 250, and more of our own tests ran beside the first. We have not measured the price on a machine with few cores, where six
merges can now take their full share.

## Refused output

A refused merge used to delete its own output, to spare it three days' wait. But a tenant can list that file and commit
it, and nothing ordered the delete against that commit, so a committed file could be lost. Only the collector and the
sweep delete now, and both go through the table's log first. The price is that refused output stays for the orphan grace.
