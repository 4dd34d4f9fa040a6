# A disk that returned after a rebuild deleted live files

Found by an independent tester (a model), on the operator's tools.

One node had been down while a table was compacted and its old files collected. The other two were then lost or away, and `rebuild` went on from the first. The catalog listed the old
files again, the store had them, and `check` passed. When one of the others came back on its own disk, its tombstones deleted those files.

The catalog gives up the lost history in a rebuild, and the store did not: a tombstone from that history still had the higher ballot.

We first thought of having every tally pass over tombstones from before a rebuild. That rule would be needed in checks, listings, rounds and recovery alike. Instead the order to rebuild carries a
fresh ballot, and each recovering node moves all the writes that it keeps up to it, after it has copied its witnesses and before it serves. Everything else follows from the ballots. All nodes use the same one, so they agree without a round.

A rebuild now rewrites every index row once, which was not measured. Deletes that only the returning disk knew of stay undone, as the manual already said, and leave their objects to the orphan sweep.

`LastCopyTest#aNodeThatReturnsAfterARebuildKeepsWhatOnlyItHasAndDeletesNothing` shows it.
