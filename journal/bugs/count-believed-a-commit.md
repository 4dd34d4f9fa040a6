# count(*) believed the count in a commit

**Found by** an independent tester (a model).

**How it showed.** A file of three rows that was committed as five counted as five.

**Cause.** Since 0.4.0, a query that used no column added up the stated counts.

**Fix.** That shortcut is gone, so the footers are read. Checking the count at the commit would have slowed every commit, and left stored tables
wrong. Only the number that `TRUNCATE` reports still comes from the commits, so that a table with unreadable files can be emptied. Bounds that a
writer states wrongly were [dealt with later](stated-bounds-hide-rows.md).

**Cost.** A bare `count(*)` fetches each file's footer again, as in 0.3.0.

**Test.** `SqlReadsIT#countsTheRowsThatAFileHasWhateverItsCommitStated`.
