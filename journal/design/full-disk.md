# A replica's full disk

## The problem

Any failed write halted a replica until its node was restarted, and a failed write of the shared log halted all of a
node's replicas. Disks of one cluster tend to fill together, so a full disk took reads down too, and freeing space
changed nothing.

## Options

They were compared by working through failures; only the last was built.

| option | |
|---|---|
| Reopen the log and its replicas after a failure | It recovers, but serves no reads meanwhile: RocksDB needs room to open. |
| A ballast file, deleted when the disk fills | Whatever filled the disk takes that room too. |
| Stop early, and treat a failed write as a slow one | Chosen. |

Reads need few writes: a vote, and a new leader's first entry. The log's files are filled before use, so it owns 32 to
64 MiB that nobody can take. That lasts as long as commands are refused and no rows are flushed.

- **The leader must know of its followers' disks.** Otherwise two full followers either use up their logs' room, or drop
  entries and leave the commands in doubt and the reads unconfirmed. A full node tells its peers five times a second.
- **A full follower takes entries only when the group lacks a majority with room.** Then the leader is refusing commands,
  so what arrives is what it missed and little more.
- **A failed frame is written again whole.** Syncing again would not do, since the kernel may have dropped the pages. To
  the groups this is a stalled disk, which they already survive, so nothing has to be reopened.

## Evidence

`FullDiskTest` runs the cases on the simulated disk, and the random seeds fill disks among their other faults. On real
processes, `torture --seconds 45 --seed 23 --with ingest --faults full_disk,full_disk_all` left one node and then all
three without a free byte, twice each. Reads went on, no replica halted, and 6,196 commits were acknowledged around the
outages. That run still counted as failed, because the store logged its own failed writes as errors.

## What remains

A disk that goes from over the reserve to nothing within 200 ms can fail a flush that RocksDB has begun. That replica
then served nothing until there was room. It [now goes on serving](../bugs/sudden-full-disk-stops-reads.md).

## Loads, pins and large results

A tester (a model) found that "reads go on" held only for native listings and S3. An engine's load takes a hold, a pin is a command, and a result of over 256 KiB went to the store as any upload does.

| option | verdict |
|---|---|
| Serve a load with no hold while the disks are full | Nothing expires then, but expiry resumes the moment that there is room, under a query that still runs. Not built. |
| Mark such commands in the request | Every wrapper of `Groups` would carry the mark. Not built. |
| **The leader asks its state machine, only while disks are full** | Chosen. Holds, pins and notes of renderings may take half of the reserve. |

A node now tells its peers which of three kinds of room it has. A follower with none is still spared while the others have some, and a leader with none hands over to one that has.

Our first version passed its tests and still failed the tester's script: the load succeeded, and reading the manifest list got 503. That list is rendered on its first read, which records a note and may store manifests.
Small rendered files may therefore take seven eighths of the store's reserve, since the store's limit is four times the catalog's on the same disk. The price is that readers can now bring a disk down to the limit at which
tables can no longer be dropped. With 200 MiB free, the script's pin and PyIceberg's read now succeed, and with 800 MiB so does its result of 40,000 rows.

SQL still stops at the catalog's limit. Its ledger holds small results, so dashboards would use up the room for loads within minutes.
