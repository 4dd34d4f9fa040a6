# Three features went wrong where two levels met

**Found by** an independent tester (a model).

**How they showed.** Finalizing ended the pin of a narrowed reader whose table had been renamed aside. A table that got `dedupe.key` through a node of 0.5.0 took duplicates with 200. A tenant that was restored from a newer level's backup made the replicas differ.

**Causes.** A pin from level 5 names no grants, and so passed for one that was taken under others. Posts ignored the property below level 6. A table's copy kept fields that the older nodes did not know.

**Fixes.** Such a pin is honoured if its credential still has its first secret's serial, which any change of grants replaces. A rotation replaces it too, so that pin is still judged by the table's present name. Posts to such a table are refused with 400 until the upgrade is finalized.
A tenant or table of a level-7 backup is restored only into a cluster at that level, so no new field can reach an older replica.

**Tests.** `KeyringRoutesTest#aNarrowedReadersPinOutlastsARenameAndAnUpgrade` and `DuplicatesTest#aPostIsRefusedWhileTheClustersLevelCannotKeepIds`.
