# Why the fault tests missed what the testers found

Eight independent testers (models) found over 70 bugs in an hour, in code that had passed torture, 100,000 seeds of the simulation and hours of random tables.
Most needed no fault at all. The testers read the code behind a promise, and aimed one request at it.

## The reasons

| reason | |
|---|---|
| The clients were too well behaved | Torture's refusals were lost races, whose causes never go away. So it could check that a refused commit never lands, and the check could not fail. Its commits named their table's UUID, and no post or restore that gave only a name was sent again once the name had moved. |
| Whole kinds of request were missing | Nothing replaced a table while others wrote to it. The random tables replace and repartition, but with one writer, and with compaction switched off until its own step. |
| An answer went unjudged | Torture dropped the answer to a restore, so a 400 for a sound one passed. |
| The windows were too narrow to hit | A restore lost files only if cleanup ran between two of its tries. Compaction lost rows only if the first spec arrived between its commit and its next pin, and `RandomEditsTest` partitioned only between turns. |
| Faults ended too soon | A disk was slow for up to 9 s, and never hung. Recovery was demanded only after the fault, so a cluster that stood still during it passed. |
| Nobody looked there | The console, the command line, SQL's dialect, engines' own features, memory and another cluster's disks are outside all three. They still are, and have only the tests that their bugs left. |

## What was added

Each went where it is cheapest. A window of microseconds is better opened by a hook in one process than waited for on a cluster.

| addition | where | on the code from before the fix |
|---|---|---|
| A commit is refused, its cause is removed, and copies of it follow | torture, `twins` | On 0.2.0, in 60 s with no fault, all 115 were both refused and applied |
| A name passes on, and the last table's keyed post and restore are sent again | torture, `successions` | In the same run, 18 reads lacked an acknowledged row, and 54 restores got 200 |
| Iceberg's client replaces a table beside a writer | torture, `replacements` | On 0.2.0, in 45 s with no fault, 147 reads lacked rows |
| A disk hangs, a second node reboots, and commits must go on | torture, `hung_disk` | On 0.2.0, no busy table took a commit for four minutes after the reboot |
| Writers, restores and cleanup come between a restore's tries | `RandomRestoresTest` | All 40 seeds failed: 16 had the wrong files, and 24 were refused |
| The first spec and upserts come between any two calls of a merge | `RandomEditsTest#norWhenTheTableIsPartitionedDuringAMerge` | 11 of 20 seeds had the wrong rows |

Torture's new loads come only when asked for, and a hung disk is the last fault of each round, so an old seed begins with the faults that it always had. `--all` has more load than before.

A copy that waited in a paused node cannot be told from one that is sent late. So `twins` sends one through a single node, where a fault may hold it, and always another after the cause is gone.

Engines' conflict marks arrived at the same time. They are position deletes, which torture could not read, so a run failed whenever a scan met one. It now reads them, and checks that they name none of the snapshot's files.

## What did not work

- **Restores on the cluster.** We first gave torture a table that kept three snapshots and was restored again and again beside removals. On 0.2.0, 113 answers to restores were all right. Their tries were too short for cleanup to come between.
- **SQL's `CREATE OR REPLACE TABLE t AS FROM t`.** It would have needed no change to the model, since it must change no row. On 0.2.0 it lost none, and ended only when the writers had stopped. The bug was in the route that engines use.

## Tests that could hide a bug

| test | what it hid | now |
|---|---|---|
| `ReleasedClusterIT` restarted until the replicas agreed | A drift that only a second start mended, and any failed assertion on the way | It restarts at most five times, for a follower that was a command behind. No rows may be copied after the first start has settled. |
| `CompactionIT` retries a 429 | A false stoppage, which is a 429 too | It is unchanged. The client resends a 429 by itself, so the test could not see one anyway. `PausedNodeIT` asks the node directly, and fails on that very message. |
| The simulation vouched for any rebooted disk that a stoppage doubted, if some machine had lost data | A shard that stopped for any other reason | It vouches only if that shard names a disk as lost that really was. Seeds 1 to 6,000 still passed. |
| The simulation's machines could exit on an unreadable log | That error on a sound disk | Only a machine that has a bad sector may. |
| The store's two uploads across a partition ran with the relay off | The same race in one round trip | `RelayTest` has its twin, which passed. |
| `SharedCoresTest` had its light tenant cut from five-sixths of a flooder's share to a third | A wait of 3.7 s | Both are tested. At two-thirds nothing waits. At five-sixths the wait is now 0 to 0.54 s, by when in the second the tenant sends. We did not find out which later change ended the longer wait. |

Three rules had no test that failed without them. Each now has one, which we saw fail with the rule taken out.

| rule | test |
|---|---|
| A member is not sent its own demotion before that commits | `MemberOutTest#aMemberThatReturnsBeforeItsDemotionCommitsCanStillElectALeader` |
| When one of five recovers without hearing another, the group moves to a new term | `ComingBackTest#theOthersThenLeaveTheirTerm`. It shows the new term, and not the race that this prevents |
| A failed checkpoint reopens no healthy rows | `BadDiskTest#aCheckpointThatFailsLeavesHealthyRowsOpen` |
