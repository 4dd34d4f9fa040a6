# An import guessed that its earlier rows were gone

**Found by** independent testers (models).

**How it showed.** With a new progress directory, 4 rows became 8 after PyIceberg had overwritten them with the same ones. 3 became 7 after a column was dropped and added again, and a row deleted. Rows also came twice after all of them were updated, and for the files of a large import that its summary had no room to name.

**Cause.** The command took rows for deleted if no live file lay within their bounds, or if the table had once been empty. An engine's overwrite empties it on the way.

**Fix.** The comparison of bounds and partitions is deleted, and a recorded file is refused whatever was edited since. An emptying ends the record only while the table's rows add up to the imports since then, with no edit. Otherwise the command reads the records from before it too.
An import of 8,000 files or more names the rest in further snapshots with no rows. If the last of those is missing, a machine without that import's log refuses any file that may be among the unnamed.

**Options for large imports.** Refusing them would break first imports. Refusing whatever follows them would stop a growing folder for good. A Bloom filter in the summary has 19 bits for each of 20,000 files, and so by our sums would refuse one in ten imports of 1,000 new files. A longer summary needs a new format.

**Cost.** A job in a fresh container that deletes one partition and loads the same files again needs `--again`. A table that is emptied often and has other writers makes each import list all the earlier ones. That was not timed.

**What has no fix.** Release 0.4.0 recorded nothing, and its files have the same kind of name as those of any append. Its rows are like rows that came by another route, so the only refusal that covers them would refuse every first import into a table with rows.
An unfinished record of a large import is excused by its log, which knows files by path. So that machine misses a copy under another path, if the copy has only unnamed files.

**Tests.** In `CommandOutcomesIT`, `#orAfterChangesThatMayHaveKeptThemButNewFilesStillLand`, `#orIfItHadMoreFilesThanASummaryCanName`, `#aDeletedPartitionIsLoadedAgainOnlyOnRequest` and `#anEmptiedTableIsLoadedAgainFolderByFolder`.
