# A changelog showed the oldest snapshot's delete as inserts

**Found by** an independent tester (a model), on engines. A review of the code (by a model) added tagged and pinned snapshots whose parent is gone.

**How it showed.** A `DELETE` rewrote a file, and its parent expired. Spark's changelog had the kept rows as inserts, and no delete.

**Cause.** A removed file's entry is garbage once no snapshot that had the file is left. The rendering then had no deleted entries, and only its live files were counted.

**Options.** Failing the rendering makes the head unreadable when one snapshot is kept. Keeping the entries longer would hold erased values for as long as the head.
Listing a manifest that does not exist would break PyIceberg, which reads manifests with no live files too.

**Fix.** There are two parts, as neither covers all cases. Such a snapshot is shown with a parent that never existed, so a changelog from its real parent is refused. That
misses a changelog with no start, and a parent that expires after the load. So a rendering that finds fewer removals than the snapshot made lists one deleted file that
does not exist. The reader fails on it, as it would in Iceberg on the collected file.

**The second fix.** That entry's partition was null, so a changelog with no start and a filter on the partition passed over it, and showed the kept rows as inserts. The test below reproduced that.
There is now also one in each partition to which the snapshot added a file. That costs such a rendering one more listing of its own files.

**The third fix.** A filtered changelog still missed the removals of a partition that got no new file. We had read that the parent must expire just after the load, but the test also showed it for any changelog with no start.
No stand-in can be in the right partition, since that is what was forgotten, and keeping it would keep deleted values. One under an unpartitioned spec needs that spec in metadata that the engine has already loaded.
So from level 6 on, the rendering lists one removed delete file instead of the stand-ins beside new files. Iceberg's changelog refuses a snapshot with a manifest of deletes before it looks at a filter, and every reader already meets such manifests after a compaction.
The price is a message that speaks of delete files, and a refusal even if the filter's partition lost nothing. A rendering that was stored earlier stays as it is until its snapshot expires.

**Cost.** A reader that has consumed exactly the expired parent fails one snapshot sooner than before, if the next one removes rows.

**Test.** `ShownHistoryTest#noChangelogPassesOverRemovalsThatExpiredWithTheirParent`, and `#norDoesOneOfAPartitionThatGotNoNewFile`, whose two cases failed before the third fix.
