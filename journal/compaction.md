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
ended in 6 files. To come back to such a partition without a queue of partitions, a turn holds `compacted_through`
just below its last change.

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
| **Rehearse each read in a child with a small heap** | The same code on the same bytes, so what fits there fits here. It decodes everything twice. |

CPU for each input file, in a merge of 64 from an in-memory store. One run each on a 32-core machine with a load
average of 75 to 110, so the columns compare only roughly. An earlier run with rehearsal took twice as long for 10 columns.

| input | without rehearsal | with it: worker + child |
|---|---|---|
| 20 rows, 10 columns, 4 KB | 0.4 ms | 0.5 + 0.2 ms |
| 20 rows, 100 columns, 37 KB | 1.3 ms | 2.1 + 1.4 ms |
| 20,000 rows, 20 columns, 1.7 MB | 89 ms | 129 + 39 ms |

Decoders and decompressors are kept for a whole job, and inputs are fetched 32 at a time. Merges run on platform
threads, because a virtual thread is not pre-empted and commits would queue behind it.

## Refused output

A refused merge used to delete its own output, to spare it three days' wait. But a tenant can list that file and commit
it, and nothing ordered the delete against that commit, so a committed file could be lost. Only the collector and the
sweep delete now, and both go through the table's log first. The price is that refused output stays for the orphan grace.
