# Building a full-size catalog to measure against

The product's claim is that a commit's p99 does not grow with the catalog. To test it we need 300,000 tables, 20 million
snapshots and files, and a million dropped tables, in under 20 minutes. At the `peak` rate, 20 million commits alone take 33.

All figures here come from runs of at most 0.02 times full size, on 32 cores with a load average near 100 from other work. The
rates are floors, and the latencies mean nothing.

## How to seed

| option | verdict |
|---|---|
| ordinary commits through HTTP | not tried, by the sum above; it would also need 20 million uploads |
| write RocksDB's files directly | not tried: a second copy of the row layout, and no proof that the state machines get there |
| a seeding route, or a switch that skips the store | refused: a way to commit missing files would ship in the server |
| join the cluster as a peer, with the catalog's own client code over an imagined store | chosen |

The check that a file exists is the gateway's, and the shards trust any holder of the cluster secret. The benchmark holds its own
cluster's, so the server needed no change. A commit may already carry many snapshots, for Iceberg's transactions, so a table's whole
history of up to 500 snapshots is one log entry. Names take the ordinary two-shard path.

| seeding | best | worst | full size, extrapolated |
|---|---|---|---|
| tables with histories | 69,000 snapshots/s | 20,000/s, with write buffers cut to 50 MB | 5 to 17 minutes |
| create and drop | 3,300/s | 1,600/s, in the same run | 5 to 10 minutes |

A small run does not see RocksDB's deeper compactions, so full size may be slower than that.

A snapshot with its file, request key and share of the table took **363 bytes** on disk in one copy, over 401,600 snapshots. That
would be 7.3 GB at full size, before the dropped tables. Names, keys, write ids and bounds are random so that they do not compress
better than real ones. The files have no column sizes or split offsets, which Spark's would.

## What would have flattered the result

- **A cold first run.** The first version reported a p99 ratio of 0.37: the catalog seemed to get faster as it grew. CPU a commit
  halved from the first run to the third, which points to the JIT. An unreported rehearsal now comes first. It needs the default
  rate to work: one of 100 commits still left a ratio of 0.47.
- **New busy tables for each run.** Their rows would all be in the write buffers, at the end of the key space. So each run uses the
  same tables, and the seeded ones belong to the same tenants.
- **Idle tables timed alone.** On a quiet cluster they would beat the busy ones. They are timed during the busy run.
- **The nodes' gauge of row bytes** erred the other way. It includes write buffers, and gave 951 bytes a snapshot. We add up the
  files on disk.

## What it found

**Creating tables through HTTP** had run at about 1,700 a second. A profile of one node shows no lock that
matters, and no one cost: building the definition, for one, is 9% of the samples. A create is four log entries and two quorum reads,
one after another, before its reply's hold and the request for credentials. With 128 callers, 1,700 a second is 75 ms for those
steps together. So the likely limit is the number of callers on a busy machine; we have not confirmed that on a quiet one. The
seeder keeps 1,024 changes in flight for this reason.

**Listing the largest table's last day,** 28,800 files, took 1.7 to 2.0 s through the Java client, against an aim of 200 ms. The 29 pages
are fetched and parsed in turn. The client spends its time in Jackson and Iceberg's file parser. Of the
server's 870 samples for the listing, 390 write JSON and 230 test each file against the filter, although its partition had already
decided. Within those, 150 build an Avro schema, which Iceberg's `PartitionData` does anew for each file.
[Listing files](file-listing.md) has what we did about it.

## On separate machines

The seeder needed only the secret and the peers' addresses, which any node's configuration has, so the server again needed no seeding
route. Its requests in flight followed the generator's cores: 256 changes on 8 cores. At about a dozen replicated steps of 4.5 ms for
a create and a drop, that allows under 5,000 a second however large the cluster is. On a given cluster they now follow the nodes, which
makes 1,008 for nine. This is arithmetic; full size has been timed only on one machine, where the whole benchmark took 11 minutes.

`--seed-only` gives up one of the precautions above: later runs make new tenants, whose rows are not among the seeded ones.
