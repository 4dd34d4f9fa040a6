# `status` exited with 0 while files lacked copies

**Found by** a reader (a model).

**How it showed.** A node that was still fetching bytes had a number under `UNCOPIED`, but no trouble. A script that restarts nodes in turn would have taken the next one down.

**Cause.** The verdict looked at neither figure of repair. One page of the runbook asked the operator to read the column too, and the others did not.

**Fix.** A node that lacks any object's bytes has the trouble `lacks copies`. One that has waited over 15 s for a partner to confirm a write has `partners behind`, since that partner may not even know what it lacks.
That cannot be zero, because confirming takes a few rounds under any load.

**Cost.** `status` fails for as long as an object has no good copy left, until it is uploaded again or deleted. Writes that a partner missed within the last 15 s, and has not yet heard of, still do not show.

**Test.** `StatusReportTest#soIsAFileThatLacksACopy` failed without the fix.
