# A pause of a table's writers outlives the node that asked for it

**Open.** **Found by** an independent tester (a model), by reading the code. A unit test confirmed it.

**How it shows.** A restore or a SQL replacement that writers have overtaken twice pauses them for twice its last attempt and one second more, up to 30 seconds.
If its node dies then, that table's writers wait or get 429 until the pause ends, although commits should resume within 2 seconds of a node's death. Nothing is lost.

**Cause.** `WriterPause` asks for the whole pause at once, and the shard does not know who holds it.

**Why it is open.** No fix was tried. A shorter pause would [starve](bug-sql-replacement-starves.md) large restores and replacements again.
The plan is a pause of about 1.5 seconds that its node renews while the attempt runs. That needs a test under load, where a late renewal would lose the attempt.

**Test.** `BusyRestoreTest.commitsResumeWithinTwoSecondsOfTheDeathOfASlowRestore`, which is expected to fail.
