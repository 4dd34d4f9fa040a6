# A test counted the kernel's clearing up as a node's outage

**Found by** looking at the margins of the tests that time a recovery. `NodeDeathIT` has not failed for this in a build.

**Cause.** The test waited until the killed process was gone, and then for commits that were sent after that. All of it counted against two seconds.
The last thread to exit frees the process's memory, which takes about 0.2 s of CPU. This release added [threads at nice 10](../design/priorities.md). On busy cores one of those is often the last, and it then gets a tenth of a core.
We saw this in `/proc`, where such a thread was all that was left of the node for seconds.

These are 13 kills under the test's load, beside six busy loops on six cores. We did not record the stolen CPU, which was nil in the minutes before.

| from the signal until | median, s | worst, s | times over 2 s |
|---|---|---|---|
| the process was gone | 1.81 | 7.47 | 3 |
| every writer had a commit that was sent after that, as the test counted | 1.92 | 7.55 | 4 |
| every writer had a commit that was sent after that, or 0.5 s after the signal if that was sooner | 1.12 | 1.55 | 0 |

So commits had resumed in time, and the test would have failed on something that is not promised.

**Fix.** The test now takes the node for dead once it is gone or 0.5 s after the signal, since a killed process runs nothing more. It still counts from the signal, against the same two seconds. If the process outlasts that outage, the wait for the commits that are sent once it is gone is added, so two stalls share the two seconds.
Whenever the process goes within 0.5 s, it asks what it did before. It no longer fails merely because the process lingers.

**Not built.** A thread cannot raise its own priority again, and nothing runs after `SIGKILL`. Starting the low threads only when a node first yields would not help, since most nodes yield within seconds.

**What is left.** On full cores, a killed node can hold its memory and its sockets for seconds, which delays its restart.
