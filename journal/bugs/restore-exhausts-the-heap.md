# One restore of a large table ended the node

**Found by** an independent tester (a model), on the catalog.

**How it showed.** With heaps of 1 GB, restoring 50,000 files of 100 columns ended the node. The resend ended the next one.

**Cause.** The restore kept every entry parsed, with its statistics, and the commit and its plan copied them.

**Fix.** It streams. `RestoredFiles` reads 1,000 entries at a time, and each full part goes to the shard's stage at once. Keeping the
entries encoded was not tried, since that is still over 100 MB for this table. The one thing that needs memory is telling the files that an
earlier restore brought back, which are both removed and added since the snapshot. That takes a 64-bit hash for each file that the head has gained, and a
collision would fail the check of totals. A restore may bring back 2 million files and remove as many, so the hashes take at most 16 MB.

**Cost.** The added files are listed twice, without statistics. Not measured.

**Test.** `RestoreTest.holdsTheStatisticsOfOnlyAFewFilesAtATime` counts the entries that have been read and not yet staged. It failed before the fix.
