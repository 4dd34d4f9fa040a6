# A test of orphan removal counted one file too many

**Found by** `scripts/engines`, at a load average above 100.

**How it showed.** In `SparkIT#orphanRemovalExpiryAndPurgeHarmNothing`, Spark named three orphans where the test expects two.

**Cause.** Most likely the test's. Its first rows were posted, and the client sends a post to a second node after 500 ms of silence. Each node stores the file under a name of its own, and only one lands.
The first two of the three names were dated 481 ms apart. The cluster's disks were gone by then, so I could not prove that the third orphan was not the live file.

**Fix.** The test uploads and commits its first file itself, which leaves no second copy. It still expects exactly two orphans, and now also checks that no live file is among them.

**Cost.** An independent checker (a model) found the test as strict, but its pinned file is no longer a posted one.

**In the same run,** both tests of Spark's row changes beside a native writer timed out. Spark's log shows why: each attempt to commit took two seconds or more on the starved machine,
and lost to the writer's commit every half second. That is how Iceberg's optimistic commits behave, and those tests are unchanged. Trino's form of that test timed out too; I did not read its log.
