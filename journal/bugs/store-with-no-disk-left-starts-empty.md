# A store that has lost every disk started again empty

**Found by** a review (by a model) of [the same fault in the catalog's groups](group-with-no-disk-left-was-founded-again.md).

**How it showed.** All the store's nodes come back with empty directories, and none of them has the catalog role, so no shard stops. The store then serves, with no objects, and reports no stoppage.
An operator who only forgot the mounts gets no warning, and new uploads land on the wrong disks. `check` names the missing files. We ran the store's part alone.

**Cause.** The store is founded when all its members say that they are blank. The file `store.created` prevents that only while the node's own directory survives.

**Fix.** The root group records in the map that the store has run, once any holder says that it is fit. By then every founder has made its disk, since a founding needs them all. A disk that is made
later is lost and not blank, so the store stops until the disks are back or an operator rebuilds it. The map's `established` could not be borrowed, since the shards may have leaders before the store has started.

**Cost.** One more field and one more version of the map. In the second before that version, only `store.created` guards a new store.

**Tests.** `WrongDisksTest#aStoreThatHasLostEveryDiskDoesNotStartAgainEmpty`, which fails without the fix, and `ClusterServiceTest#aNodeOnAnEmptyDiskLearnsThatTheStoreHasRunOnceAHolderHasBeenFit`.
