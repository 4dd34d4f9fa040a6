# TRUNCATE of a large table stopped its writers

**Found** by a reviewer (a model), from [our own figures](../design/large-commits.md#removing-any-number-of-files). **Fixed** at level 7.

**How it showed.** `TRUNCATE` cost 70 µs a file, most of it while the table was reserved. By arithmetic, emptying 10 million files would take 12 minutes, and writers get 429 after 20 s. Nobody ran it at that size.

**Cause.** The gateway listed every file and staged its removal. The shard then looked each up twice, to check it and to mark it.

**Fix.** The commit [leaves a note](../design/emptying-at-once.md) in the table's row, and tidying marks the chunks later. SQL takes that way above 10,000 files, and no longer only above 100,000.

**Cost.** Until the marking ends, the table's statistics have no counts of NULLs, and a listing seeks once more in each former partition.

**Tests.** `EmptyingTest#neitherItNorTheNextRequestsCostMoreInALargerTable`, the rest of that class, and `LongHistoryTest#everyAnswerIsRightWhileEmptyingsAreMarked`.

**Still open.** A `DELETE` of whole partitions is staged as before: `EmptyingTest#aDeleteOfWholePartitionsCostsAsLittle` is expected to fail.
