# SQL: writes

## Reading a statement that is not a query

DuckDB 1.5 gives the syntax tree only of a SELECT. The options, none measured:

| option | against |
|---|---|
| another SQL parser | it would refuse DuckDB's own expressions, or read them differently |
| let DuckDB run the statement on a copy of the table, and compare | the copy must fit the worker |
| **cut the statement at its top-level keywords, and put the pieces together as a SELECT** | a small lexer of our own |

DuckDB still parses every expression, and for INSERT, UPDATE, DELETE and MERGE it checks the whole statement first. No guard
rests on the lexer, since the assembled text must parse as one query. A test runs sixteen such statements here and in plain
DuckDB, and compares the counts and the tables after each.

One difference needed care. As a query, `VALUES` gives each column one type before the insert casts it, so a large integer
beside 0.5 would be rounded. Each value is cast by itself.

## Rewriting files, not adding deletes

Position deletes make a DELETE cheap, but compaction rewrites a large file only once about 30% of it is gone. One person's rows
would stay in the store for ever. Rewriting the touched files erases them with the snapshot, and makes two writes to one file
conflict by the catalog's existing rule. The price is that changing one row writes up to 128 MB. [Large files now get delete files](sql-edits.md).

## Happening once

The plan was to use the query's id as the request key. That fails twice. The catalog refuses a key that is over an hour old,
and a query can run for a day. And a rerun writes other files, so the same key would come with another body, which is refused
too. Instead every statement ends in one request, which is saved with a fresh key before it is sent. A rerun that finds it
sends it again and computes nothing. The same path serves CREATE, DROP and ALTER.

## Compaction yields

A 12-hour UPDATE on a busy table would always lose its files to compaction. Pausing the table's compaction would leave it
14,400 small files at a commit every 3 s. So a pin can reserve its snapshot: the shard refuses a replace of files added up to
it, and the compactor goes on with the newer ones. The reservation ends with the pin, so a dead writer needs no clean-up.

## Replacing a table

If the shape stays, a replacement is a native overwrite of its snapshot's files, and rows appended meanwhile stay. If not, it
needs Iceberg's commit, the only one that changes schema and rows together. We assumed that such a commit is refused when
overtaken, and a test lost an inserted row: by then the catalog let a replacement win, as Iceberg's own do. One that reads its
own table now asserts the head.

An empty table has no file for two replacements to conflict on, and both would land. That case uses a strict compare-and-swap.

## Partitions

DuckDB groups the rows by our SQL for each transform, and Java computes each file's partition from its first row.
Buckets need Murmur3, which DuckDB lacks. It is a set of macros rather than a callback for each row. A test checks every row's
partition against Iceberg's for each transform. That was the wrong reference at the edges: see [pruning](pruning.md).

## Writes larger than the disk

All of a statement's files were written before any was uploaded, so a write failed at `sql.disk-bytes`. Now the worker uploads and deletes the finished ones whenever an eighth of that is in use.

- A file is finished when the child no longer has it open. Its last four bytes would not do, since a column can hold Parquet files. The rows of all files must add up to DuckDB's count.
- The write must wait during an upload, which can be slower. Stopping the process by a signal would leave it stopped for ever if the worker died. So the statement calls a function of ours for each chunk, and that waits.
- DuckDB 2.0 can limit the size of partitioned files, so we no longer split those afterwards.

A write of ten times a 16 MB limit lands. The same rows in seven partitions did not: DuckDB gathers a million rows for each partition behind our function, and writes them in a burst. They land with 80 MB.
With fewer rows for each partition it gathered them all.

### Partitioned writes

DuckDB flushes only once its buffer has twice `partitioned_write_flush_threshold` rows for each partition, on average. The buffer's size is that number times the
partitions times a row's width, and we know neither of the last two in advance.

| option | verdict |
|---|---|
| a small fixed threshold | every write would get small row groups, though few need them |
| fail, and run again with a smaller one | it loses hours |
| cut the query into slices ourselves, each with its own `COPY` | one thread would then feed the write; not built |
| **change the setting while the write runs** | DuckDB reads it afresh at each use, so another connection can |

`GatheredRows` halves the threshold as DuckDB's memory and spill grow past three sixteenths of the disk. It counts from the first row that reaches our function, so
the query's own joins and sorts do not shrink its row groups.

That made seven mixed partitions land, but not 660 partitions in turn. DuckDB keeps 100 files open, each with a whole row group, and we can upload only closed ones.
So the number of open files also stops rising once they take that much room.

Both shapes now land at ten times a 16 MiB limit, in `NamesAndNestedTypesIT#aPartitionedWriteCanBeTenTimesTheDisk`. The cost is that rows which are mixed among more partitions than
stay open make a file for each partition at each flush. We tested nothing near the default of 32 GiB.
