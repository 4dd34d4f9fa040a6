# A resent restore waited where it should have been refused

**Found by** the project's own tests.

**How it showed.** Two tests hung after resent restores began to wait for the copy that their node runs.

**Cause.** A copy joined before any check, so one whose table had lost its name, or whose snapshot had expired, waited for a stalled first copy.

**Fix.** It reads the snapshot under the name first. Our first try read only the head, and the second test still hung.

**Cost.** One read for each restore.

**Test.** `RefusalsTest`, unchanged.
