# Backups of a serving cluster

## The problem

Up to 0.3.0 a backup was a copy of every node's directory, made while all nodes were stopped. An independent reviewer (a model), who tried the product as a platform
engineer would, ranked that among the three things that stop adoption. It copies every file three times, it stops every tenant, and nothing undoes a mistaken drop.

Four things stood in the way of doing it online. The collector deletes files that an older catalog names. The log is not archived. Groups move between nodes, so a copy by node can miss one.
And the shards have no common moment.

The options below were weighed by reading the code. Only the chosen ones were built.

## Where a checkpoint lives

- **A RocksDB checkpoint on one replica,** as for a replica that is being copied. It flushes the write buffers of a serving shard. The reader must come back to that one node, which a load balancer
  does not allow, so it would have needed a new service between nodes. It is lost with its node, and it ties backups to RocksDB's file format.
- **A snapshot that the leader keeps for a query.** The existing routing reaches it, but every change of leader loses it, and leaders move to balance load.
- **A snapshot that every replica takes at one log entry.** This was chosen. The request is a command, so all replicas keep the same rows, and pages are ordinary queries to whoever leads.
  `ExportTest` stops the leader between two reads and gets the same pages. The snapshot is only in memory, and ends with a lease in log time.

A resent command takes a second snapshot at a later entry. The first draft named a checkpoint by the backup's id alone, so a replica that had restarted between the two could have served other rows under the same name.
It is named by its log index too.

The rows are copied as opaque keys and values. The list of objects comes from the audit's own queries, run on the snapshot.

All checkpoints are taken at once, and read afterwards. Taking each just before it is read would hold fewer snapshots, but a tool that builds a new table and swaps it for the old one could then lose both:
the new one's shard is read before its creation, and the old one's after its drop. With checkpoints milliseconds apart, that takes a creation and a drop within those milliseconds.

## The hold

This is the hold up to level 5. [A later one](backups-at-size.md) keeps only what the backup needs.

The obvious hold stops offering tables to the collector. That has a trap: a tenant whose collection is five minutes overdue has its commit limit halved each minute, so a long backup would throttle everyone.
Instead a held shard lends tables as usual, and answers the question "what is doomed?" with nothing. The table falls due again when its lease ends, so it is never overdue. No existing command changed.
An object that was handed to the collector before the hold was doomed before the checkpoint, so the backup does not need it.

The first plan was to have each renewal report whether the hold had lapsed. But the collector judges the lease by a query's time, which a failover can take back, so a renewal could call a hold unbroken that the collector had seen end.
Now correctness does not rest on the hold at all. If an object is missing, the backup takes new checkpoints and keeps what it has copied. If a checkpoint that was taken later still needs that write, the cluster has lost it, and the backup says so.
Resuming a dead run is the same code.

A large commit that has begun to land is sure to land, but its table has no rows for its files yet. A restored cluster would finish it, and then name files that the backup lacks.
For such a table the backup copies everything in its location (`NamedObjectsTest`).

## Restoring

Rows hold their group's log indexes and log times, and a new group starts both at zero. Pins would have lasted for the old cluster's whole age, and due work would have waited as long.
Rewriting the rows needs a second parser of every row. A row of offsets that the state machine reads would cost every commit a read. So the offsets are in the record of the last applied entry, which is in memory anyway,
and the replication layer adds them before the state machine sees a position.

Rows go in through the log, so the number of nodes does not matter, and a node may die meanwhile. A half-filled shard refuses every other command as it applies it. Refusing at the leader would let one that was already in flight through.
Every shard closes before any is filled, since the review of names would otherwise free the names of tables whose shard was still empty. The rest is the existing rebuild: ids jump past the clock, open SQL writes fail, and the review runs.

The catalog knows an object by its write id, so the store can now be given an object with its old id and time. Large objects travel in parts of 8 MiB, which wait in the store and are then joined, as in a multipart upload.
That writes them twice. A stream to one node would not, but again fails behind a load balancer.

The restore reads the whole backup once before it touches the cluster. That costs a second read, and in return a damaged backup leaves a cluster that can still take another one.

The first run of the tests found that a request for more shards returns before the shards exist, so the restore had filled only the first two of five. It failed loudly at its last step. It now waits for them.

At first a cluster whose tenants had all been deleted could be restored into. Its test failed on the second run: a node still remembered the deleted tenant's keyring and home shard, and refused
the restored tenant that had the same id. Every cache that goes by tenant id would need to forget, so such a cluster is now refused.

## One tenant or table

A copy must have a new UUID, and so a new location. Moving the table's rows under new keys would keep its history. But they hold another shard's log times and indexes, its queue entries and counts,
and position deletes and manifests hold absolute paths. So the command runs the catalog's own state machines over the backup's rows, lists the head, and commits those files to a new table.
Data files are copied byte for byte. Their deletes, by position or by equality, are worked out and written as new position deletes. The price is that tags and history do not come along.

## Files

Small objects lie end to end in packs of up to 8 MiB, since a request to a bucket for each 5 KB file would cost more than its storage. Packs are by shard, so that only one shard's index is in memory.
Pruning rewrites every pack that is partly dead, however little, because it is how erased rows leave the backups.

## What it costs

The target is half of the disk's speed, with commit p99 within 1.25 times. Commit latency has not been measured. The only runs so far had three nodes and the command on four cores that other work also used,
where `dd` with a sync wrote 155 MiB a second. Rates are those of the copying phase, and CPU times include the start of the JVM.

| files are written with | backup | MiB a second | the command's CPU-seconds, user + kernel |
|---|---|---|---|
| `Files.write` and `SYNC` | 481 MB in 4 objects | 36, 50, 38 | 10.7 + 10.1 |
| one `force` at the end | about 495 MB in 3,004 to 4,004 objects, under SQL writes | 64, 105, 112 | 9.1 + 4.2 |

The first guess for the kernel's time was that each part is copied into fresh memory several times. But the helper that wrote the files was made for small ones, and `Files.write` writes 8 KiB at a time, so with `SYNC` a part waited for the disk 1,024 times.
The copies in memory remain, and the nodes spent 12 to 20 CPU-seconds on each of the first three runs.
