# Turning compaction off and on cancelled the erasure of deleted rows

**Found by** an independent tester (a model).

**How it showed.** A file with a deleted row was never rewritten after `compaction.enabled` had been false for a moment, unless the table was written again.

**Cause.** Turning compaction off cleared the table's next look. Turning it on planned one only for new or narrow files.

**Fix.** Turning it on plans a look 30 s later, and that look plans whatever else is due. A table that an earlier release left in that state needs a write, or the property turned off and on once more.

**Cost.** One more turn of compaction. The rule applies only to this release's commands.

**Test.** `RowDeletesTest#aDeletedRowLeavesThoughCompactionWasOffForAMoment`.
