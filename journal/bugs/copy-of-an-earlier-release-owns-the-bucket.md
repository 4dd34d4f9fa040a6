# A copy of 0.4.0's directories owned the bucket once it was upgraded

**Found by** an independent tester (a model), after [two earlier fixes](copies-still-became-owners.md).

**How it showed.** A table was dropped in a copy that `rsync --inplace` had refreshed, and the live cluster's files left the bucket.

**Cause.** Release 0.4.0 recorded no identity, so we guessed from the files' times of birth. A file that is overwritten keeps its birth, and so does every file of a volume snapshot. No guess can be right.

**Fix.** The guesses are gone. Every disk of 0.4.0 counts as a possible copy, and owns a place only after a takeover.
A block-level copy of this release is now also recognised by a change of any one of its secret, address and path. It took both of the first two before.

At first such a disk could still claim an unused place. A second tester then gave the original the same bucket, and each cluster swept the other's copies. Making our sweep keep those was not enough: the tester's script still lost the files. So a possible copy now needs a code for any place.

**What remains.** A copy that differs in nothing, and starts first, is the same thing as a cluster whose volumes were moved.

**Cost.** An upgraded cluster moves and erases nothing in its bucket until an operator gives one node a code. The same follows a change of the secret, or of all addresses or paths at once. `status` says so.

**Test.** In `BucketOwnershipTest`, `whatRelease040MovedIsReadAndItsCopiedDirectoriesOwnNothing` and `aCopyOfTheBlocksThatStartsFirstIsKnownByItsSecretOrAddresses` failed without the fix. `aCopyOfRelease040OwnsNotEvenAnUnusedPlace` covers the second tester's case.
