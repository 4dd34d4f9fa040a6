# The store's layout

## The problem

Each commit names its own small Parquet file, so 10,000 commits a second are 10,000 puts a second on each of three disks,
and as many checks. Compaction writes files of gigabytes to the same store. Collection deletes 20,000 objects a second.

Unless marked as earlier, figures are single runs of `StoreBenchmark`: three nodes in one process on one disk, on a shared
32-core virtual machine. Other work moved them by a factor of two, so each comes with the load average.

## Small objects

| Option | Puts a second |
|---|---|
| a synced file each (earlier throwaway measurement: one copy, 8 KB, 64 threads) | 4,900 |
| one log with naive group commit (the same) | 9,900 |
| a file each, by forcing our large-object path; three copies, 256 and 1,024 writers, load about 90 | 2,100 and 2,300 |
| **packs and an index**, straight afterwards | 15,700 and 26,900 |
| the same at a load of about 10 | 28,100 and 35,800 |

The third row overstates the cost of files, since that path also syncs the index twice. Another earlier measurement
argued for one pack at a time instead of one for each placement group: a 1 KB append and sync took 0.25 ms on one file,
and 1.4 ms on 24 at once.

RocksDB's own blob files would have replaced the packs and their compactor, and saved a sync. They were not measured.
They write every byte twice, free space only as compaction happens to pass, and one damaged blob met by a compaction stops
the whole database, where we want to replace one object.

One thread appended to the pack, synced it, and then synced the index. The two syncs are why a lone put took 2 ms, and why
64 writers reached only 14,000 a second. A [redo log](store-log.md) now saves one.

Packs hold no headers. The index lists each pack's objects, so compaction never parses damaged bytes. The price is that
a lost index cannot be rebuilt from the packs, only from the other nodes.

## Large objects

A file is written where it will stay. The index lists it as loose from before it is created until a row names it, and again
from when the row lets go until it is deleted. Renaming from a staging directory leaves a moment in which a crash leaks the
file, and finding those takes a scan.

A checksum follows each 64 KiB, so a ranged read verifies only what it returns, give or take two blocks. The sending node
computes it, and it is checked on arrival, on each read from disk, and again by the reader. A damaged copy is kept until
its replacement is in place, because three copies damaged in different chunks still make one good one.

## The check

A check reads its own index and asks one other node, which answers on its I/O thread from a table of recent rows. A cache
that admits by frequency would turn away fresh uploads, which are the keys wanted, so the newcomer always takes its slot.

| Load about 10 | CPU for each at 10,000/s | at 50,000/s | p99 at 50,000/s |
|---|---|---|---|
| starting a virtual thread, and nothing else | 80 µs | 42 µs | 0.24 ms |
| that and an empty call to another node | 240 µs | 115 µs | 0.51 ms |
| that and a check | 317 µs | 193 µs | 0.83 ms |

The guess was that look-ups and parsing would cost most. The profile showed waking threads: futex and epoll calls are
dear on this machine, and get cheaper as it gets busier. Two cures were built, run twice in turn at loads from 25 to 50,
and thrown away:

| CPU for each check, two rounds | 10,000/s | 50,000/s |
|---|---|---|
| as it is | 296, 245 µs | 105, 76 µs |
| one look-up in flight to a node, with later ones gathered behind it | 298, 226 µs | 109, 81 µs |
| no timer for asking the third node (the most that a cheaper timer could save) | 247, 220 µs | 105, 71 µs |

Gathering adds nothing to the transport's own batching. The timer costs a sixth at most, and nothing at the rate where CPU
matters. The real saving left is to send no message. A node cannot vouch alone, because the other two may have deleted
the object, so that takes either read leases, which rely on clocks, or signed upload receipts that the catalog checks
against its own record of deletions. Neither was built.

One doubt remains. At a load of 100, checks at 50,000 a second had a median of 29 ms, against 0.6 ms for empty calls just
before. When everything is slow, every check asks the third node too, which doubles the messages. That may be the cause;
it was not isolated. A budget for second questions would bound it.

A put's prepare finds a new key absent from RocksDB's filters, also on the I/O thread. Runs before that change gave 16,700
and 21,800 puts a second with 256 writers, and the run after it 28,100, though Java's compact object headers and Netty's
leak detection differed between them too.

## Full disks

A reserve keeps room for deletes and compaction. To see what happens when something else takes it, one node ran on a 300 MB
tmpfs that was filled to the last byte, with a second node down. Checks and reads went on, puts and deletes failed with
the cause, and a put succeeded 2.5 s after the space came back, with no restart.
