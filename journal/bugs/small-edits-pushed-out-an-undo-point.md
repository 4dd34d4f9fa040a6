# One-row edits pushed out the snapshot before a large DELETE

**Found by** an independent tester (a model).

**How it showed.** After 115 updates of one row each, the snapshot before a `DELETE` of 5,000 rows had expired, while 93 of theirs stayed.

**Cause.** A point was ranked by the rows of the files that its statement removed, and each update rewrote a large file.

**Fix.** A statement or transaction that rewrites files puts its own count in its summary, and that ranks its point. An engine's rewrite still counts all the rows of its files, since nothing says how many it changed.

**Test.** `RestorePointsTest#statementsThatRewriteALargeFileCountOnlyTheRowsThatTheyChange` and `NewRowsIT#aStatementThatRewritesAFileSaysHowManyRowsItChanged`.
