# Copies in packs that were gone counted for a day

An independent tester (a model), on the store, saw it once: after an index had been rolled back, the cluster was whole by every figure, and the scrub then found 1,854 copies missing.

An old index names packs that compaction has deleted since. Nothing compared the two, so those objects counted as held until a read or the daily scrub came by.

A start now notes every object of a missing pack as damaged, and refill fetches them. The rows keep their locations, in case the pack is put back. It costs nothing when no pack is missing.
A large object's file is deleted only with the object, or once it has been replaced as damaged, and is left to the scrub.

`LastCopyTest#theObjectsOfAMissingPackAreFetchedWithoutWaitingForTheScrub` shows it.
