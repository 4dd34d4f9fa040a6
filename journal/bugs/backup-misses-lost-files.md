# A backup could lack a lost file and pass for whole

**Found by** an earlier review, by reading. An independent tester (a model) noted the second case.

**How it showed.** Only in the tests below. One case is a small posted file that a rebuild has left in no pack. The other is a lost file of a table in which a large commit is landing.

**Cause.** The backup named only packs in the first case, and only what the store listed in the second.

**Fix.** It also names each posted file that has no place in the checkpoint, and each file that the landing table's rows know. Those are then found to be lost. An audit found that a lost file of the landing commit itself was still not named, so the backup now reads that commit's stored parts too.

**What it costs.** One more query of the checkpoint for each 128 posted files. A landing commit's parts are read again for each 1,000 objects of its table.

**Test.** `NamedObjectsTest#aPostedFileThatARebuildHasLeftWithoutAPlaceIsNamed` and `#soAreThatTablesLostFiles`.
