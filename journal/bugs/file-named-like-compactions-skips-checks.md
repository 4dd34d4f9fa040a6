# A user's file that was named like compaction's skipped checks

**Found by** an independent tester (a model).

**How it showed.** A file without field ids, called `data/compacted-...`, was committed after one of its names had passed to another column. Its values appeared in the earlier column.

**Cause.** Compaction's exact copies are spared the rules for new rows, and were known by their path, which any writer may choose. The checks for replaced columns and for a map's repeated keys had the same exemption.

**Fix.** Compaction's commit now says that it adds only copies, in a field that no request can set.

**Cost.** None. The field is not logged.

**Test.** `ColumnIdentityIT#aNewFileNeedsAnIdForANameThatHasChangedHands` now uses such a name, and failed before.
