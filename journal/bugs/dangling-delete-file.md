# A delete file that applied to nothing stayed for good

**Found by** an independent tester (a model), on the catalog.

**How it showed.** On a table that keeps one snapshot, a partition's last data file was removed. Its equality delete file, with the
keys in it, stayed through later turns.

**Cause.** A turn learns which partitions changed from the list of removed entries, and those are discarded with the last snapshot
that holds them. An empty list was taken to mean that nothing had been removed. The periodic look for erasure tidied only table-wide deletes.

**Fix.** If the floor has passed the last turn's snapshot, the turn looks at every partition that has delete files. The look for
erasure now tidies every such partition too, which also takes the files that earlier releases left.

**Cost.** A table with deletes that keeps fewer snapshots than it makes between turns has its delete files listed in each turn. Not measured.

**Test.** `RowDeletesTest.removesADeleteFileAfterTheRemovalOfItsLastDataFileHasExpired`, which failed before the fix.
