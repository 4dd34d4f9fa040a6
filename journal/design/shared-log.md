# One log for all groups

## The problem

Every commit waits for a sync on two nodes. Earlier throwaway measurements of a 1 KB append and `fdatasync`, p50 / p99:

| files synced at once | ms |
|---|---|
| 1 | 0.25 / 0.6 |
| 24 | 1.4 / 4.5 |
| 72 | 3.4 / 6.9 |

A log for each group would spend half the latency budget. So a node has one log, one thread syncs it, and RocksDB's own
logs are off.

## Decisions

- **A frame is one write and one sync.** There is no timer: whatever was appended during one sync forms the next frame.
- **Segments are filled with zeros before use, and reused afterwards,** so that a sync has no file size to record. A frame
  carries its position in the whole log, so a reused file's old frames are invalid without being erased.
- **A torn tail or damage?** Checksums on records alone cannot tell: the pages of one unsynced write reach the disk in
  any order, so a good record can follow a bad one. A frame is written only after the one before it is synced, so a good
  frame after a bad one proves damage. A damaged last frame still looks torn. That is safe, because the log then ends
  before the mark, and the node recovers as an old disk would.
- **Records have checksums too,** since catching a follower up reads them singly.
- **An entry replaces those from its index on.** Raft's truncation then needs no record, and cannot be torn from the
  append that caused it.
- **A failed sync is final.** The kernel may have dropped the pages, so a later success would prove nothing.

## Letting the log go

The oldest segment can go when no group needs it. Three things pin it:

| pinned by | options | choice |
|---|---|---|
| an idle group's unflushed rows | wait for its memtable to fill, which may be never; flush it | flush it |
| a group that cannot flush (halted, not hosted, or without a majority) | let the log grow; drop its entries; copy them forward | copy them forward, in one frame |
| a replica that is catching up | hold without limit; hold on a lease | a 30 s lease, up to 8 GiB |

Dropping a halted group's entries looks harmless, as its peers have them. But a bug in a state machine halts all three
replicas at the same entry, and all three would drop it.

The index of entries takes 16 bytes each on the heap. At 700 bytes an entry that is 12 MB for the retained log.

## Not done

A scan from the head of a queue steps over the tombstones in the memtable, up to one memtable's worth. RocksDB can flush
when that happens, but by our estimate a threshold low enough to help would rewrite the base level every few seconds. We
did not measure it. Files with many tombstones are compacted; a queue that is scanned often should remember its head.
