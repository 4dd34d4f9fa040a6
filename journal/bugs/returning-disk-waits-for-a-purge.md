# A disk that turned up after a rebuild did not bring its objects back

**Found by** a test of the bucket tier, which wiped three nodes, rebuilt the store, and put one old disk back.

**How it showed.** The old disk kept its row, but the other two never learned of it. They are a quorum, so they went on answering that the object did not exist. It needed no bucket.

**Cause.** The node had run on an empty disk meanwhile, so its partners' cursors were past everything in the old disk's feed. Recovery votes on such rows again, but only during its scan for deleted objects,
and it skipped that scan unless a tombstone had been purged since. The existing test happened to delete an object first.

**Fix.** A disk that has missed a rebuild or a vouch is always scanned.

**Test.** `LastCopyTest#aDiskThatTurnsUpAfterARebuildBringsBackWhatOnlyItHas` now also runs with no delete, and that case failed before the fix.
