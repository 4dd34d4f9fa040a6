# A bad sector in the shared log kept its node down

**Found by** an independent tester (a model), on the store and the disks.

**How it showed.** Every start ended with "Input/output error", although the rows had long had that segment's entries.

**Cause.** The log was set aside for a wrong checksum, and not for a read that failed.

**Fix.** A segment that cannot be read in three tries counts as damaged. The log is kept as `log.damaged`, and the replicas rejoin from their rows. Skipping the segment is not safe, since it may hold a group's only record of its vote.

**Cost.** None.

**Test.** `BadSectorTest`, on the simulation's disk.

**The finder's script demands more than the promise.** It fails when the oldest segment is the very first, since it fails reads by path, and the new log's first segment has that path too.
A real bad sector moves with the file that is set aside. I first blamed rows that name a single voter, but every group had three, and `log.damaged` was there.
