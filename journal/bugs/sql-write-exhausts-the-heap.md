# One INSERT ran two nodes of three out of memory

**Found by** an independent tester (a model), in a stress test.

**How it showed.** A table was partitioned by a text column, and one `INSERT` added 900 rows of 1 MB. Its worker's node ended with
`OutOfMemoryError`. The query was rerun and ended a second node, which stopped every tenant. With 1 GB heaps and 300 rows, the
nodes died after 11 and 35 s.

**Cause.** The node described every file that DuckDB had written, and copied the descriptions into the commit. Only the catalog checked
them. The [earlier search](sql-exhausts-the-heap.md) for unbounded memory had looked at what a statement reads, and not at what it writes.

**Fix.** We went through all that a statement keeps for each file.

| what grew | bound |
|---|---|
| Partition values | Over 2 KB is refused at the first file, before any upload. All files together may have 4 MiB. |
| The value that a bucket or truncation is made from | The child cuts it, and a bucket's number comes from DuckDB's directory name. Values of 15 MB used to end the child. |
| Statistics | Only the 100 columns that the catalog keeps are measured, within 64 MiB for the statement. |
| A file's footer | It is read one row group at a time, with the code that measures posted files. Parquet's own reader also kept every column's name for ever. |
| An Avro schema for each file's partition | One builder makes all the files. |
| Listings of the files to read | They come without statistics, one page of 1,000 at a time. A file with long values counts as several in the limits. |

Past the bound on statistics, we could refuse the statement or leave columns out. Leaving them out costs only pruning, and a write of
thousands of files is partitioned anyway, so the newest columns are left out. The first budget counted bytes of JSON. That let in twice
as many boolean columns as long ones, though each takes about the same heap, so it now counts heap.

A write of 600 files of 1,000 columns used to hold 341 MB of live heap and then get 413. With these bounds it landed, but still held 192 MB, and ended a node of 256 MB.
A histogram showed three parsed copies of its commit: the worker's client had taken the slow request for a silent one, and sent it again to the same node.
A large commit now gets 5 s for each MiB before that happens.

**What did not show.** These were tried on the old code with a 1 GB heap, and the node lived: a table of 400 million null rows in 100 columns with
long names, and eight `AT` clauses that each gave a list of four million items. Writes of 10,000 files of 100 numbers ran out of DuckDB's own memory first.
Long partition values in events were already refused at the first line. A posted file was refused only at row 135, with 128 MB of rows and a copy of
their values in memory, and is now refused at its first row.

The same tester once saw a node stop answering while three files of 1,000 partitions each were posted, on starved cores. We could not repeat that.
Three nodes with 1 GB heaps shared four cores with other clusters. Three such files of 500,000 rows landed one after another, in 94, 147 and 179 s,
and `/health` answered within 2 s throughout, though sometimes with 429. A client that waits less than that would see no answer to its post.

**Test.** `WideTablesIT`, on a heap of 256 MB; `SqlWritesIT#veryManyFilesKeepTheStatisticsOfTheirOldestColumns`.
The footers and the weights of listed files have no test of their own.
