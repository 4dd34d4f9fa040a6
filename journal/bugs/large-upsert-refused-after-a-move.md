# A large upsert of new keys was refused after a move

**Found by** an independent tester (a model), with real Flink.

**How it showed.** After rows had moved to a new partition spec, a checkpoint of 300,000 new keys got 409 on every restart.

**Cause.** [The search for moved rows](equality-delete-misses-a-moved-row.md) took a delete file for unreadable once its keys passed 64 MiB of memory, and so for a match.

**Fix.** It searches for as many keys as fit, and then for the next lot.

**Cost.** The files are read once for each lot.

**Test.** `MovedRowsIT#alsoIfTheKeysDoNotFitInMemoryTogether` failed before.
