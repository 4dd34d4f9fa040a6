# Import and export

## The problem

An independent tester (a model) tried to move existing data in. `ingest` gave a misleading error for a folder, and one Parquet file of 11 MB took 32 s and 27 commits,
because it turns each row into a JSON event. Nothing wrote a table out as Parquet. The aim was one commit, at the store's own upload rate.

## Decisions

**Both commands run in the client.** A node that opened a path or URL for a tenant would have to be kept from its own disk and network, and would need the tenant's keys. The price is that one machine does all the decoding.

**A copied file gets a new footer.** The first draft copied only files that already had the table's field ids. pyarrow, DuckDB and Spark write none by default, so it would have copied almost nothing.
Ids are only in the footer, so the import now replaces that and keeps the pages. A name mapping would have served too, but the files would then depend on it for good.
Export uses the same edit the other way round: Iceberg's writer stores `a-b` as `a_x2Db`, so export puts the real names back and removes the ids.

**Every row is decoded, even of a copied file.** The draft trusted a file whose pages have checksums. That was dropped: a checksum does not show text that is not UTF-8 or statistics that are untrue, and pyarrow writes none by default.
People delete the source after a move, so the import is the last moment at which such a file can be mended.

**Our decoder reads an Iceberg table's rows, and Iceberg's library finds its deletes.** The draft used the library for both. Our decoder verifies pages' checksums and is strict about units and unsigned numbers, and with it the two kinds of source share one reader.

**The log of progress outlives the import.** The draft deleted it after printing the result, so a kill just then, and a second run, would have added every row twice.
It also named the log after the table's schema, so a column added between a lost reply and the second run would have hidden the commit's key. Both were found by reading, before the code had run.
The log is now named after the table's UUID and the source's location. It holds the commit's key and body before they are sent, and remembers which files went in. An import also reads the logs of the table's [other sources](../bugs/import-of-overlapping-folders.md).

**Rows in no order are written in passes.** The client keeps 64 partitions open, and closes the least recently used. For rows that cycle through more, that would make a file for each row.
The import reads the source once for each 64 partitions instead. For 8 million rows over 100 days that took 21 µs of CPU a row, against about 5 µs for rows of one partition. The machine was busier in the first run. An external sort was not tried.

**A large commit gives up statistics.** The first version refused a commit of over 16 MiB. A folder of 10,000 files with 20 columns hit that at its very last file, after 107 s.
The commit now leaves out the last columns' statistics until it fits. With 20,000 such files, which is the limit, the commit took 12 s.

**A file and its folder must agree.** When both have a column, readers differ on which counts, so a difference is refused.

## Timings

The files are pyarrow's defaults: 280,000 events of 8 columns, and 10 MB each. Three nodes and the command shared four cores with each other and with unrelated test runs, so the wall times are upper bounds, and the ratios say more.
"Upload only" is a Java program that puts the same files with four threads, and commits nothing. Each cell has the seconds of wall time, and in brackets the command's own CPU seconds, with the JVM's start.
Ranges are of three alternating runs, and the other cells are single runs.

| | 1 file, 10 MB | 10 files, 102 MB | 100 files, 1,025 MB |
|---|---|---|---|
| upload only | 2.5-4.1 (4-5) | 2.7-3.6 (4-5) | 10.6 (10) |
| import, copied | 5.9-7.0 (11-12) | 10.0-11.5 (24-25) | 29.8 (76) |
| import from Hive folders, rewritten | | 11.5-14.5 (28-37) | 62.1 (147) |
| export | | 11.2 (28) | 54.4 (136) |

Earlier, while a compiler also ran on those cores, the same imports took 17.5 s for one file, 26 s for ten copied and 33 s for ten rewritten, and uploading the ten took 7.7 s.

**The aim was missed.** At 1 GB the store took 97 MB/s, a copying import 34 MB/s and a rewriting one 17 MB/s. The client's CPU is the limit: each further row costs 2.0 µs to decode and check, and 4.5 µs to rewrite.
So a core copies about 18 MB/s of such files, and it would take five or six to match that store. A profile was flat, with no method above 13%: the time goes to decoding one value at a time, and to the writer's dictionaries.

Two things were not tried. Checking whole pages of a column, without building rows, should cut the cost of a copy. A Hive folder's column could be added to a copied file as one tiny page in each row group, which would spare the rewrite.

## Checks

The tests compare with DuckDB, pyarrow and PyIceberg reading or writing the other side. Spark is in none of them, and its files were checked once by hand, with Spark 4.1.
They were Hive folders, flat files, its legacy lists and decimals, and Iceberg tables of versions 1 to 3 with deletes, updates, a changed partitioning, and columns that were swapped, widened, or dropped and added again.
After an import and an export, all six equalled what Spark itself gave.
