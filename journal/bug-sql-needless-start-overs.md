# Two writes start over more than they need to (open)

**Found by** the developers (models), when they built the check for conflicts.

**How it showed.** A write starts over for an edit of other rows once the snapshot before that edit has expired. A `CREATE OR
REPLACE` that reads its own table and changes its columns starts over for any commit. On a busy table either can end with
409. Neither loses a row or answers wrongly.

**Cause.** The files that an edit removed are known only while its parent is kept. A replacement discards every file, so it
would lose rows that were appended after it read.

**Fix.** Not fixed. Asking every 30 s would narrow the first, but not close it for the short retentions at which it shows.
The second needs the appended files to be carried into the new columns, which cannot be done in general.

**Cost.** None.

**Test.** Two tests of `SqlConflictsIT` are expected to fail:
`anEditOfOtherRowsDoesNotStopItOnceTheSnapshotBeforeThatHasExpired` and
`aBlindInsertDoesNotStopAReplacementThatReadsItsTableAndChangesItsColumns`.
