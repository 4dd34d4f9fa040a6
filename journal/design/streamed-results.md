# Reading a result while its query runs

## The problem

No row left before the query's end, and a result of 145 MiB took 11 to 14 times as long as in plain DuckDB.

## How a reader finds the pages

| option | verdict |
|---|---|
| the worker sends rows straight to the reader | it would be the fastest, but a second path beside the stored one, and a slow reader would hold a slot; not built |
| the reader polls the store for the next page | it must also poll the ledger, to learn of the end or a failure; not built |
| **the worker notes its count of pages in the query's row** | one wait serves both, on any node, for at most 40 small commands a second |

A rerun may give other rows. So the first reader marks the row, and a marked query fails where it would have gone back to the queue. A query that nobody has read is
still rerun. Readers also name the run, since a rebuilt ledger can forget the mark. A read on [trial](small-queries.md) announces no pages, or the end of its trial would fail it.

Our first test stalled its query after 8 MB, and never got a page: DuckDB has a buffer of 10 MiB for a streamed result. With 24 MB it passed.

## Speed

These are single runs of `bench query --cases RESULT --nodes 1 --threads 3`, each the median of three rounds. The node and the generator shared three cores of a busy machine,
and plain DuckDB's own time moved by half between the runs, so the gain is not established.

| | first rows | all 1,153,830 | plain DuckDB |
|---|---|---|---|
| pages stored one after another | 176 ms | 4,838 ms | 286 ms |
| 4 MiB of pages stored at once, while the child makes the next | 291 ms | 3,630 ms | 447 ms |

The target of twice DuckDB's time is missed. We have no profile yet. The reader still fetches about 290 pages one after another, each with a read of the ledger.
