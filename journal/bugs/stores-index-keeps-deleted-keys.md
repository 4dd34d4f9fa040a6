# The store's index kept deleted keys, and a damaged pack kept deleted bytes

**Found by** an independent tester (a model). An earlier review knew of the pack.

**How it showed.** A partition value from a file's name was still in `store/index` after its tenant had been deleted.

**Cause.** Nothing rewrote the index by age. A pack is deleted only once all its live objects have been moved, and one with no sound copy never is.

**Fix.** Each erasure of the redo log also rewrites the index, and opens it again for a new manifest. The first fix began a new manifest at every change, but `LastCopyTest` showed that one which had lost its end could then not be opened. A pack that cannot be emptied has zeros written over all but its live objects.

**What it costs.** The whole index is rewritten once in each `store.erase-seconds`, unless the disk is nearly full. That was not timed.

**Test.** `DiskUseTest#aDeletedKeyAndItsBytesLeaveEveryFileThoughADamagedObjectKeepsTheirPack`.
