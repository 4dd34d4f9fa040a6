# Two writes start over more than they need to (open)

**Found by** the developers (models), when they built the check for conflicts.

**How it showed.** A write starts over for an edit of other rows once the snapshot before that edit has expired. A `CREATE OR
REPLACE` that reads its own table and changes its columns starts over for any commit. On a busy table either can end with
409. Neither loses a row or answers wrongly.

**Cause.** The files that an edit removed are known only while its parent is kept. A replacement discards every file, so it
would lose rows that were appended after it read.

**Fix.** The first is fixed in part. When the catalog reports an overlap, the statement lists its filter at the head and at its pin. If both give the
same files with the same sequence numbers, they hold the same rows, and it lands over that head. Its pin reserves those files, so compaction does not
move them.

**Still open.** If rows have also been appended within its filter, it starts over as before: once the evidence has expired, nothing says whether a
new file came from a blind append or from an edit. Asking every 30 s would narrow that, but not close it for the short retentions at which it shows.
Passing over the files that are newer than the table's last edit would not be safe. A rewrite can put an edit's rows into such a file, and an engine's may give it a new sequence number, as an append does.

The second is not fixed, and we wrote no code for it. The appended files could be listed and carried over only where the new columns and partitioning can read
them, and the commit would still have to win the head from a writer that never rests. Pausing writers from the read until the commit
would stop ingest for as long as the query runs. The statement is refused, and loses nothing.

**Cost.** A true conflict costs the first page of two listings more. A doubtful one lists the statement's files twice.

**Test.** `SqlConflictsIT#anEditOfOtherRowsDoesNotStopItOnceTheSnapshotBeforeThatHasExpired`. Two are expected to fail:
`norDoesItOnceRowsHaveAlsoBeenAppendedToWhatItRead` and `aBlindInsertDoesNotStopAReplacementThatReadsItsTableAndChangesItsColumns`.
