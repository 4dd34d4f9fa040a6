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
