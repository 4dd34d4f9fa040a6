# A passing read error cost a cluster of one its log

**Found by** an independent tester (a model), on the fixes to replication and the store.

**How it showed.** Three reads of the shared log failed during one start of a cluster of one. The disk was well afterwards, but the log had been set aside,
and with it the only copy of the latest commits.

**Cause.** The fix for [a bad sector](bad-sector-in-the-shared-log.md) treated a failed read as damage. That is harmless only where other nodes have the commands.

**Fix.** Before it gives up a log that it cannot read, a node looks at each group's rows. If any names a single voter, or cannot be opened, the start fails and nothing is changed.
The rows are asked, and not the configuration, because that may list nodes that hold nothing.

**Cost.** A cluster of one with a lasting bad sector in its log stays down until an operator copies the log to a sound disk or moves it away, as in earlier releases.
So does a node whose rows were last flushed while it was alone, which can be started on an empty disk.

**Test.** `BadSectorTest#theOnlyNodeKeepsItsLogUntilItCanBeReadAgain`.
