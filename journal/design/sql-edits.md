# An edit costs what it changes

## The problem

An active user has rows in every file, so deleting one user from 60 million events wrote the whole table again, and kept the old copy for a week. Deleting whole days put every row through a temporary table.
[We had turned position deletes down](sql-writes.md#rewriting-files-not-adding-deletes) because their rows would have stayed on disk for ever. Compaction has since come to [erase them](erasure.md).

## Options

| question | chosen | turned down |
|---|---|---|
| when a file gets a delete file | it has 1 MiB, and loses under a tenth of its rows, earlier deletes included | always. A small file costs as much to write as its delete file, and would leave work for every reader. |
| how many data files a delete file names | one | a whole partition's. PyIceberg misses those in a partition of NaN, and the catalog can judge conflicts only by partition for them. |
| who writes it | the node, with the writer that compaction uses | DuckDB, whose partitioned `COPY` does not promise the order that the format needs |
| a file of an older spec | written anew | a delete file in that spec, which the catalog refuses once the spec's column is dropped |
| what proves that a whole file goes | its own bounds and count of nulls, judged on the worker | its partition, since a writer may have misfiled rows |
| | | its absence from a second listing by the opposite filter. With our filter added, a file could be absent for having no matching row. Without it, the listing is of the whole table. |

A statement adds at most 10,000 delete files, and none to a table that has 50,000, since a scan refuses 100,000. A file that has 32 is written anew. A transaction holds delete files only from level 6, because an older worker would take them for data.

The catalog's check for overlaps sees no bounds in a delete file, so any in the same partition looked like a conflict. The worker's second opinion now compares each data file with the deletes that reach it, and no longer the two whole listings.

## Results

The table has 30 daily files, and one node served it. Each statement ran once. The new build had eight cores to itself, while 5.5 cores were stolen from the machine. The old build ran on cores whose load was about 190, so compare its bytes and CPU, and not its times.
Its figures for 60 million events were taken earlier, on six busy cores and a table of 1 GB.

| | 6 million events, before | now | 60 million, before | now |
|---|---|---|---|---|
| delete one user | 9.2 s of CPU, 55 MB | 0.28 s, 0.9 s of CPU, 30 KB | 17 s, 99 s of CPU, 1 GB | 0.30 s, 1.7 s of CPU, 40 KB |
| update one user | 13.6 s of CPU, 58 MB | 0.42 s, 2.1 s of CPU, 55 KB | 19 s, 1 GB | 0.53 s, 2.6 s of CPU, 65 KB |
| delete 20 whole days | 4.2 s of CPU | 0.09 s, 0.3 s of CPU | 8.7 s | 0.09 s, 0.3 s of CPU |
| a grouping of all rows, without and with 47 delete files | | 82 and 116 ms | | |

The first two rows are the gain of delete files, and the third that of the proof by bounds.

At first a whole file was spared only if it had no deletes. Deleting the 20 days after two users then took 21 s, since every row went through the table of edits. Such a file is now opened only to count the rows that its deletes leave. We did not time that again.

## What it costs

- A deleted row can stay on disk for up to nine days longer. `copy-on-write` keeps the earlier time.
- Spark's changelog refuses a snapshot with delete files.
- A scan of a file that has deletes goes through an anti join until compaction has rewritten it. The table above shows that price.

## A wrong guess

We ran the random tables with delete files for `MERGE` too, and one seed failed. The fault was the model's: it looks a hidden row up by its id, and so finds the values of the row that replaced it. That suite now has delete files for `DELETE` only, and `SqlEditsIT` covers the other two.
