# A copy of 0.4.0's directories owned the bucket once it was upgraded

**Found by** an independent tester (a model), after [two earlier fixes](copies-still-became-owners.md).

**How it showed.** A table was dropped in a copy that `rsync --inplace` had refreshed, and the live cluster's files left the bucket.

**Cause.** Release 0.4.0 recorded no identity, so we guessed from the files' times of birth. A file that is overwritten keeps its birth, and so does every file of a volume snapshot. No guess can be right.

**Fix.** The guesses are gone. Every disk of 0.4.0 counts as a possible copy, and owns a place that is in use only after a takeover. If it finds the place unused, it keeps the files that it does not know, since the original heeds no marks and may move some later.
A block-level copy of this release is now also recognised by a change of any one of its secret, address and path. It took both of the first two before.

A second tester showed that such a copy still swept the original's copies of the writes that both knew. A sweep in doubt now keeps those too.

**What remains.** A copy that differs in nothing, and starts first, is the same thing as a cluster whose volumes were moved.

**Cost.** An upgraded cluster moves and erases nothing in its bucket until an operator gives one node a code. The same follows a change of the secret, or of all addresses or paths at once. `status` says so.

**Test.** In `BucketOwnershipTest`, `whatRelease040MovedIsReadAndItsCopiedDirectoriesOwnNothing`, `aCopyOfRelease040ThatFindsThePlaceUnusedSweepsNothingUnknown` and `aCopyOfTheBlocksThatStartsFirstIsKnownByItsSecretOrAddresses` failed without the fix.
