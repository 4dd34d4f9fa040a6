# Describing one table

## The problem

Only a lone `SELECT` from `information_schema` was narrowed by name. Drivers join `pg_class` to `pg_attribute` and `pg_description`, so reflecting one table read the columns and comment of every table, for each of its statements.

## Options

| option | verdict |
|---|---|
| a bulk read of schemas, or a cache of them | It would still grow with the tenant. |
| take the filters from the plan, as for files | DuckDB passes a constant across a join only for the joined column, so a filter on a name never reaches `attrelid`. Macros also become joins that are hard to follow. |
| **follow conditions through the syntax tree** | A name or oid that is compared with constants limits one source, and equal oids pass that on, but only to a side whose unmatched rows are dropped. A table that is always empty limits its partners to nothing, which covers the queries for keys and indexes. |

If every source is limited to a few names, those are asked for and nothing is listed.

An oid is a hash of the name, and a query that lists nothing cannot see a collision. So in a query that does list, neither of two such tables has the shared number, and asking for that number is refused.

## Results

One node ran on 16 cores whose load was about 250, and was still cold for the smaller size. Each time is a median of three, or a single run if it is long. The earlier times were taken on six busy cores.

| | 5,000 tables, before | 500 tables, now | 5,000 tables, now |
|---|---|---|---|
| SQLAlchemy reflects one table | 13.2 s | 2.73 s | 2.24 s |
| psql's `\d` | 2.7 s | 1.70 s | 1.66 s |
| one table's columns, by a join as JDBC's | 1.0 s | 0.46 s | 0.18 s |

The target of 0.2 s for a reflection is missed. We did not run a tenant of over 100,000 tables. A test counts the reads for one table among 101.

## What stands in the way

psql finds a table by a regular expression and then by its oid, so it still lists the names. Each statement also takes the queue and creates its views and macros anew.
