# One failed sync left a node's store unwritable

Found by an independent tester (a model), on the store.

A single sync in `store/index` failed. The node took no object again until it was restarted, and when another node died, all uploads stopped. The runbook told the operator to empty the store.

RocksDB keeps any write error but a full disk for good, and nothing opened it again. Trying the sync again would be wrong, since the kernel may have dropped the pages.

The next write now opens the database anew, at most once a second, which replays its log into a new file. The checkpoint is then written again from memory. Opening needs a disk that can write, so an
instance that only reads stands in meanwhile. One that lacks a write which was synced is refused, or the index would get [a gap](index-with-a-gap.md). This also ends the store's reliance on RocksDB's
own retry after a full disk, which waits on the wall clock.

It costs nothing until a write fails. `DatabaseTest` shows it, with a directory that is missing for a while.
