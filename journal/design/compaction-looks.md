# What compaction looks at

## The problem

Under the mixed load, compaction spent more on looking than on merging. A profile of three nodes on 12 busy cores counted 72,221 listings for 2,408 merges, and 51 ms of CPU for each merge's looks, a sixth of all CPU.

A turn kept `compacted_through` below the last change of any partition that was not yet quiet. After one backfill over 90 days, every turn for 15 minutes found all 90 again. It listed each with a read of its own,
and asked a quorum of the store how old its newest file was.

## Options

| option | why not, or why |
|---|---|
| Remember each partition's outcome in the worker | A throwaway patch cut listings from 572 to 46 a second. But the next turn may go to another worker, and the list of changes still grows for 15 minutes. |
| A row for each partition, which commits keep | Compaction would list exactly what it merges. But a commit to 800 partitions would read and write 800 more rows on three replicas, older tables would need a walk, and each row keeps a partition's value, which must be erasable. |
| A second watermark, and list the changes again once they are old | It stores no values. It lists every file twice, and looks again at partitions that have nothing to merge. |
| **One row of waiting partitions, written when a turn ends, and one listing for all that are due** | Commits pay nothing, and a table without the row is simply one in which nothing waits. |

## How it works

A turn looks at the partitions that have changed, and at those in the row that have gone quiet. Up to 128 share one listing. One that would have work if it were quiet goes into the row,
with the time of the turn's snapshot, by which its files had certainly arrived. So the store is no longer asked, and quiet comes late by at most the time between two turns.

The row and `compacted_through` are stored together or not at all, so a slow worker cannot undo a later turn. The row holds 128 KiB. Partitions beyond that hold `compacted_through` back as before,
and so do all of them at level 5, which therefore needs no code of its own. Turning compaction off deletes the row and lowers `compacted_through`, or a deleted partition's value would stay there.

Small merges of one turn now also share a commit, up to 255 inputs. If it is refused they land one by one.

| in `WaitingPartitionsTest` | before, by reading the old code | now, asserted |
|---|---|---|
| reads of a turn while 30 partitions wait | 32, and 30 look-ups in the store | 2 |
| reads of the turn in which 60 go quiet | 62, and 60 look-ups | 2 |
| commits for 70 merges of 4 files | 70 | 2 |

## What is left

- A changed partition is still listed once, even if it has nothing to merge. That is a seek within a shared read.
- The list of changes and the listing each decode the table's open chunk. One read could give both.
- A turn's merges run one after another. A table that needs more than about 70 a second, by our estimate, would fall behind. We did not time the widest table.
- Partitions with 200 full files or more are listed one at a time, since each has its own place to resume from.
