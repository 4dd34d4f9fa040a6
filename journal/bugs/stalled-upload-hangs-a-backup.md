# A stalled upload hangs a backup

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** After 150 seconds the command still renewed its hold and its lock.

**Cause.** Only `BucketClient` got a limit on each attempt. `BucketStorage` has none.

**Left to try.** Give both the same limit.
