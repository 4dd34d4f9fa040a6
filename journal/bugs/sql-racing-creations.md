# Racing `CREATE OR REPLACE` and `IF NOT EXISTS` failed with 409

**Found by** an independent tester (a model), on SQL.

**How it showed.** Of six statements that created one new name at once, two to four failed because it existed.

**Cause.** Each looks first and creates afterwards. A name that was taken in between was tolerated only at the last step of
`IF NOT EXISTS`, not when the table is staged, and never by `OR REPLACE`.

**Fix.** `IF NOT EXISTS` does nothing then. For `OR REPLACE` it is a conflict, so the statement starts over and replaces the
winner's table or view. The saved change says so, for a rerun.

**Cost.** The checkpoint has a new field.

**Test.** `SqlRerunsIT#aCreationThatAnotherOvertakesStillReplacesOrYields`.
