# `check --rows` passed a misfiled file

**Found by** an independent tester (a model).

**How it showed.** A file was misfiled by one partition column, and the other was dropped. A filter missed a row, and the check exited with 0.

**Cause.** The audit skipped a spec that it could not bind whole, while filters still prune by its other fields.

**Fix.** It compares the fields whose columns are left.

**Cost.** None.

**Test.** `RowAuditTest#evenIfAnotherColumnOfItsSpecHasBeenDropped` failed without the fix.
