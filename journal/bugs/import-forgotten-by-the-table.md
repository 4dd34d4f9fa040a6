# Another machine repeated an import that the table had forgotten

**Found by** a review, and by two independent testers (models).

**How it showed.** An import without the first one's progress directory doubled the rows if that snapshot had expired, if any row had been updated, or if it found the files under another path. So did an interrupted import that was resumed after another machine had done its work.

**Cause.** The only shared record was in the retained snapshots. It named files by path and time, and the check stopped at the first edit, so that a job could delete its rows and load them again.

**Fix.** The catalog keeps each import's snapshot for good, and lists those on which the table still builds. A file is named by its own name, its partition folders and its content.
After an edit, the command uploads first, and goes on only if no live file lies within the bounds of what it uploaded. The record also has the commit's key, so a resumed import finds its own commit after any time.

**Ideas that we dropped.** Counting the deleted rows would end the guard in any table with regular deletions. A row for each file would make one command write thousands of rows.

**Cost.** The catalog keeps a row for each import, with eight bytes for each file, and every import lists them twice. The command reads each file once more, also when it resumes. None of this was timed.
A job needs `--again` to reload rows that it deleted from among others, or to add a file with the name and bytes of an earlier one.

**What is left.** A summary has room for 8,000 files, so a few files of a larger import can be added again. Release 0.4.0's imports left no record. If a column has been updated out of its bounds in all the imported rows, and the old files are gone, they count as deleted. A third tester (a model) showed that, and `#orAfterAnUpdateOfAllItsRows` is expected to fail for it.

**Tests.** In `CommandOutcomesIT`, `#evenOnceTheImportsSnapshotHasExpired`, `#orUnderAnotherPathButNotOtherRowsOfTheSameName`, `#orAfterEditsThatLeaveAnyOfItsRows` and `#anImportCountsOnlyWhileTheTableBuildsOnIt` failed before the fix.
`#soDoesAnImportThatIsResumedThen` and `#anImportFindsItsOwnCommitThoughItsKeyAndSnapshotHaveExpired` were written after it.

**Repairs.** The third tester found three regressions from 0.4.0. A resumed import took a missing record for proof that it had not landed, but an engine's overwrite ends the record and keeps the rows; it refuses again when it cannot tell. Content was judged by the last MiB, so a corrected file passed for the old one; the whole file counts now. And a deleted partition could not be loaded again if another had rows within its bounds; partitions are compared now.
The end of `#anImportFindsItsOwnCommitThoughItsKeyAndSnapshotHaveExpired`, `#aFileThatDiffersOnlyAtItsStartIsNew` and `#aDeletedPartitionOfNullsCanBeLoadedAgain` show them.

[A later fix](import-repeats-after-a-replacement.md) deleted the comparison of bounds, and the tests that relied on it.
