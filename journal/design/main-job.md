# The main job and its target

## The problem

Ingest writers commit to each busy table every few seconds, for ever. If that commit slows down as the catalog grows,
writers fall behind, batch more, time out and retry, and the product stops working. Everything else (listing, expiry,
rendering Iceberg) can be slow for a while without anyone losing data. So one operation is the main job:

> A writer commits new Parquet files to a table and waits for the durable acknowledgement, while queries, compaction,
> expiry and other tenants run.

## How we knew that the existing catalogs would not do

Earlier throwaway measurements, on 16 cores with PostgreSQL 15, fsync on, no replication and no authentication. One
file with 10 columns a commit; each cell is commits a second, then p50 / p99 in ms. Runs were 5 to 15 s, and peaks
varied by a factor of 2.

| | 1 writer | 64 writers, 64 tables | 8 writers, 1 table |
|---|---|---|---|
| Iceberg's reference catalog, raw requests | 216; 4.6 / 6.6 | 2,297; 23 / 88 | |
| the same through the stock Java client | 18; 55 / 161 | 864; 64 / 411 | 16; 65 / 1,956 |
| Nessie 0.99, raw requests | 36; 27 / 39 | 173; 88 / 2,706 | |
| DuckLake | 58; 18 / 26 | 58; 16 / 5,929 | 49; 18 / 2,920 |

Two kinds of growth showed. The reference catalog's p50 follows the table's history (7 ms at 40 snapshots, 34 at 1,100,
94 at 4,600). DuckLake's follows the whole lake (18 ms, 101 with 400,000 dead statistics rows, 410 with 2 million).

## Which number

| option | why not, or why |
|---|---|
| Mean or p50 | A writer that commits every 3 s meets its p99 every five minutes, and a tenant with 1,000 tables three times a second. |
| Peak rate, closed loop | A closed loop slows down when the server does, and so hides the stall that it should report. We keep the rate as a second number. |
| **p99, open loop, from the intended send time, a refusal counting as a miss** | It is what a fleet of independent writers feels, and shedding load cannot improve it. |

## The target

30,000 busy tables that each add a file every 3 s make 10,000 commits a second. The floor under a commit is one round
of replication with fsync, which a bare Raft library did at p50 1.6 ms and p99 3.3 ms at that rate. Adding HTTP, a
token, one look-up in the store and a real state machine, 10 ms is about three times the floor: tight enough to forbid
any second round through the log, and loose enough to allow for RocksDB's compactions. The rate target, 20 times the
best peer, is 46,000 a second against the table above, which we round to 50,000.

"Must not grow" is hard to show with a stopwatch, so it is also a rule that tests count: a commit of one file reads 6
rows, writes 8 and makes no seek, with 100,000 other tables, 100,000 dropped ones, or 100,000 snapshots
(`CommitCostTest`).
