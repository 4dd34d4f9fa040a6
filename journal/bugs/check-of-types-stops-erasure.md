# The check of types refused erasure's copy

**Found by** an independent tester (a model).

**How it showed.** A file had `uint64` for a `BIGINT`, and a deleted row. Once its table had been replaced and restored, or its cluster restored from a backup, each try at erasure failed, and the row stayed on the disk.

**Cause.** Such a table checks the types of new files, and took the exact copy for one.

**Fix.** Compaction's copies are spared every rule for new rows. Their types are still checked if the table's schema has changed since the job began, because a restore can narrow a column meanwhile.

**Cost.** None.

**Test.** `ForeignFilesTest#alsoIfANewFileOfItsTypesWouldNowBeRefused` failed before.
