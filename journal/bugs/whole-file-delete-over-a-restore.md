# Deleting a whole file took rows that a restore had brought back

**Found by** an independent tester (a model), by reading the code. A unit test confirmed it.

**How it showed.** Some rows of a file were deleted. A native writer saw that all the others matched its condition, and removed the file with
`read-snapshot-id`. A restore had brought the first rows back meanwhile. The removal landed, and took rows that its writer had never seen.

**Cause.** Only a replace, or a commit that carries rows into new files, lost to rows that came back. The model in `TableModelTest` had the same rule.

**Fix.** So does any commit that removes a data file. A command that an earlier release logged keeps its outcome.

**Cost.** Such a delete gets 409 whichever file the rows came back to.

**Test.** `ConflictsTest.aDeleteOfAWholeFileLosesToARestoreOfItsRows`, which failed before the fix. The model has the new rule.
