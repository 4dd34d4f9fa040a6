# A store that has lost every disk starts again empty (open)

**Found by** a review (by a model) of [the same fault in the catalog's groups](bug-group-with-no-disk-left-was-founded-again.md).

**How it shows.** All the store's nodes come back with empty directories, and none of them has the catalog role, so no shard stops. The store then serves, with no objects, and reports no stoppage.
An operator who only forgot the mounts gets no warning, and new uploads land on the wrong disks. `check` names the missing files. We ran the store's part alone.

**Cause.** The store is founded when all its members say that they are blank. The file `store.created` prevents that only while the node's own directory survives.

**Why it is not fixed.** The map's `established` cannot be borrowed, since it is set once the shards have leaders, which may be before the store has started. A new cluster would then stop for good.
A fix needs the root group to record the store's founding too. We did not build that.

**Test.** `WrongDisksTest#aStoreThatHasLostEveryDiskDoesNotStartAgainEmpty` is expected to fail.
