# SQL: fetching only what DuckDB reads

## The problem

A worker copied whole files before a query began. One column of a table with 2 KB rows needed 0.9 MB, and 424 MB were fetched. A table over half the cache was
[streamed](sql-scans.md), which lost every pushdown, and took 4 to 15 times as long as plain DuckDB; `count(*)` took 766 times as long. The average tenant has 500 GB, so that is the usual case.

## Options

We reasoned through these and built the last.

| option | against |
|---|---|
| work out the column chunks from the plan, and fetch them first | it repeats DuckDB's pruning in our code, must never prune more than DuckDB does, and cannot know what join filters and limits skip |
| register a file system with DuckDB | 2.0.1 has no such call. Its development branch does, and we should move to that |
| a mounted file system, or a socket to the worker | the first needs privileges, and the second opens the sandbox |
| have seccomp hand each read to the worker | every read of a cached byte would cross to another process |
| **replace the library's own pointer to `pread`** | it is for Linux only, and relies on DuckDB reading by that call |

An input is a sparse file with a map of its 4 KiB blocks. The child looks at the map, and asks the worker over its pipe for what is missing. The worker serves only ranges of
files that the statement holds, so the child has gained no right. DuckDB 2.0 already reads ahead by row group, on threads of its own, so we added no prefetching.

## When the cache is full

Evicting blocks under a reader would need a lock between two processes, and a mistake would hand DuckDB zeros. So a block never leaves a file that is held. A range that
finds no room goes through the pipe instead. That also suits repeated scans of a large table, since its first part stays cached where eviction by age would keep nothing.
A file that overflowed is dropped when its statement ends, or the columns that came first would keep the others out.

## What it gained

`bench query --cases EVENTS --events 15000000 --set sql.cache-bytes=32000000` reads 663 MB in 30 files through a cache a twentieth of that size. One node and the generator
shared 8 quiet cores. The figures are milliseconds in three runs, and every answer matched.

| query | ours | plain DuckDB |
|---|---|---|
| count | 87, 84, 79 | 2, 2, 2 |
| top pages | 137, 140, 131 | 31, 37, 26 |
| daily actives | 754, 762, 723 | 534, 469, 521 |
| funnel | 633, 554, 538 | 454, 330, 358 |
| retention | 483, 484, 517 | 328, 295, 315 |
| sessions | 239, 230, 238 | 175, 156, 187 |
| one user's timeline | 837, 840, 882 | 89, 79, 89 |
| a JSON property | 443, 427, 465 | 188, 208, 232 |
| all eight | 2.01, 2.24 and 2.06 times | |

The commit before, run in turn with it, did not finish its four rounds and 350 small queries within the 115 s that we allowed, in any of three runs. So we have no figure
for it on this data. **The target of 1.5 times is missed.** The timeline is worst, since it reads four columns and computes almost nothing. We did not profile it. Each range is a signed
request to an S3 port through the JDK's client, and the next thing to try is reading from the node's own store directly.

`SqlAnswersIT#fetchesOnlyTheColumnsFieldsAndRowGroupsThatAQueryReads` counts the bytes. It caught our one slip: the cache still charged a file its whole size, so large tables were
still streamed, and one small field of a struct fetched 27 MB.
