# SQL: getting a table into DuckDB

DuckDB's driver has no S3 support, and the process that runs a tenant's SQL should have no network anyway. So the worker has
to bring the rows to it, pruned, with deletes applied, and for tables larger than its disk.

## Local files or a stream

We have since come to [fetch only what DuckDB reads](sql-demand-reads.md), so size alone no longer makes a table a stream.

Earlier throwaway measurements had found three ways in. These were reasoned through, and only the last was built:

| way | for | against |
|---|---|---|
| local Parquet files | DuckDB's full speed, with row-group pruning and join filters | the table must fit the disk |
| an Arrow stream | any size | it can be scanned once, and a recursive query scans again |
| the driver's Java table function | any size, any number of scans | Java would decode Parquet and set values one at a time, and there would be two readers to keep right |
| a mounted file system that fetches on demand | all of the above | needs privileges that a node should not have |
| **local files if they fit, else a table function that queries them a batch at a time** | one piece of SQL reads both ways | needs DuckDB's C API |

The table function runs the same generated query over a few local files on a second connection, and copies each chunk out.
The driver's library exports the C API, so the child calls that directly and does not use JDBC. We had planned to pass
vectors by reference, but 1.5.6 does not export that function; it does export one that copies a vector of any type.

A stream never waits for room in the cache. The room may be held by another scan of the same query, which DuckDB has
suspended until this one delivers. It overdraws instead, and the overdraft counts against the statement's disk. Streamed
files are evicted first, or one large scan would empty the cache.

Every table starts as a stream, which is always right. Replacing it with local files is only an optimization.

## Pruning

Finding filters in the syntax tree would mean redoing DuckDB's name resolution, view expansion and constant folding, and any
slip would drop rows. We read its optimized plan as JSON instead, planned over the streams, which have no statistics, and [since DuckDB 2.0](duckdb-2.md) over stand-ins for them. The plan
and the query run in one transaction, so `now()` folds to the same value in both.

- We first took only a filter directly above a scan, and `happened::DATE = '2027-01-03'` read 21 files of 21. DuckDB does not
  push a filter that could fail through a projection. We now follow columns through projections ourselves.
- DuckDB holds NaN to be the largest number and the two zeros equal; Iceberg's bounds leave NaN out and tell the zeros apart.
  Float comparisons are therefore one step wider, and `>` also asks for files with a NaN.
- DuckDB writes no bounds for a row group with a NaN, and Iceberg's footer reader skips such a group. The file would get
  the other groups' bounds: without a guard, `x < 3` found none of its two rows. We leave that column's bounds out.
- A filter names columns, and a rename between the pin and the listing could turn it onto another one. The listing now takes
  the id of the filter's schema, and the pin gives that schema.

## Schemas and deletes

DuckDB's own matching by field id stops at the top level, and reads a renamed nested field as NULL. So the child reads each
footer, files are grouped by layout, and each group gets its own projection. An unchanged column is passed as it is, which keeps
DuckDB's pushdown. Deletes are anti-joins, and only for the files that some delete reaches.

## Erasure

A cache that only evicts when full could keep a deleted person for months. Asking the store whether each file still exists
would cost a request a file, again and again. Instead a file stays ten minutes after it was last read under a pin, which is a pin's
default lease. The price is that an hourly dashboard always starts cold.

## Planning by the columns in use

A table that gained a field on each of 300 days took 6.8 times plain DuckDB's time, because each layout was a branch of a `UNION ALL`. A bare count opened every file.

The plan that we make for pruning also shows which columns a scan's parents name. We follow them only through filters, up to the first projection or aggregate, and take
any other operator to use all. Unused columns become typed NULLs.

- Files that agree on the used columns are one reading. DuckDB finds a later file's columns by name, so their names, ids and types must all agree.
- With no column in use, the table is a run of NULL rows as long as the catalog's row counts say. That trusts the count that a file was committed with, as Iceberg's engines do.
  A table with delete files is read as before. A count with a filter still reads files. We [later removed this](../bugs/count-believed-a-commit.md).

Tests check the plan's shape and that no file is read. We have timed neither change.
