# Compaction's sort of long rows ended the node

**Found by** an independent tester (a model), with four files of 6 KB that held 1,620 rows of 4 MB.

**How it showed.** A node with a heap of 1 GB exited with `OutOfMemoryError`.

**Cause.** The sort merged all its runs in one pass, with a row of each on the heap, and nothing limited their number.

**Fix.** It merges only as many runs as fit its memory with the longest row, and at most 32. Runs are merged as they come, so the open files are few too.

The same report suspected that small posted files kept whole spans of their packs in memory. We did not reproduce that. They are now copied out, and about 16 MB of spans are read at a time.

**Cost.** A large sort writes its rows to the temporary directory several times, which was not timed. Only that disk limits how much it writes there.

**Test.** `RowSorterTest#sortsLongRowsThatTakeManyTimesTheHeap`, whose process ran out of memory before.
