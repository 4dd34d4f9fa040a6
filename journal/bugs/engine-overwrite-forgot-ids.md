# An engine's overwrite forgot all ids

**Found by** an independent tester (a model).

**How it showed.** After PyIceberg's `overwrite()` had kept one row and removed another, a resent batch doubled the first and brought the second back.

**Cause.** That commit has two snapshots, and the first has no file, which passed for an emptying.

**Fix.** Only a commit's last snapshot is judged.

**Test.** `DuplicatesModelTest`, all six of whose seeds failed before.
