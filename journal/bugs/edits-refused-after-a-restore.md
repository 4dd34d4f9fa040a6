# After a restore from a backup, SQL could not edit rows by copying them

An independent tester's model of a table found it before 0.6.0 was released. It restored a whole backup into a new cluster, and went on with every kind of change.
There, an `UPDATE` or `DELETE` that copies a file's other rows got 400: the file "has the column '_last_updated_sequence_number' as field 2147483539, which the table has not had since the catalog was rebuilt". No row was lost.

**Cause.** A restore, a rebuild and a start on a copy all leave a gap in each table's ids. From then on, `NewFileIds.requireKnown` wants every field id of a new file to be one that the table has had.
Level 6 stores the numbers of copied rows in a column that belongs to no table. Readers knew that id, but this check did not. Compaction was spared, since its files skip the check.

**Fix.** The check passes over that id, as `TableColumns` does. No table can issue it, so a rebuild cannot give it another meaning.

**Test.** `FormerTypesTest#aFileThatStoresItsRowsNumbersStillLandsAfterARebuild`, which failed before.
