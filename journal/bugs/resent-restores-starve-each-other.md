# Resends of a restore ran beside each other until none answered

**Found by** an independent tester (a model).

**How it showed.** A restore of 20,000 files beside one appender took 15 s. Resent every 0.8 s, it had no answer after 92 s, and its copies held 29 pins.

**Cause.** A resend looked only for a finished answer, and otherwise pinned, listed and staged everything again.

**Fix.** A copy waits for the one with the same key that its node already runs. Copies on different nodes still run side by side, one on each, and one can still end another's pause of the writers.
This may be part of why [restores went unanswered during a drain](restores-unanswered-during-a-drain.md); that run was not repeated.

**Cost.** None is known; it was not timed.

**Test.** `BusyRestoreTest#copiesOfARestoreThatIsUnderWayJoinIt`.
