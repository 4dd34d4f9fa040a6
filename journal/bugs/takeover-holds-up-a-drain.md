# After a takeover, a ruined object holds up a drain

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** The drain of a node that never had its bytes had not ended after 70 seconds, against 14 on a new cluster.

**Cause.** By the code, a takeover sets `unsure_through`, which `LocalCopies` takes for a rebuild.

**Left to try.** Record the two doubts apart.
