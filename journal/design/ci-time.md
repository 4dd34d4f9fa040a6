# Making CI pass, and pass sooner

The arrangement chosen here was later replaced by [one queue for all tests](test-queue.md).

## The problem

CI took 39 minutes on 32 cores, and failed on a different cluster test each time.

| phase | minutes | why |
|---|---|---|
| unit tests | 16 | One module at a time, mostly on one core. The store's took 4:37 and the simulation's 4:32. |
| cluster tests | 17 | Five at a time. One of them, `DiskPairsIT`, ran 14 clusters of its own for 461 s. |
| engines, Python | 2, 4 | One after the other. |

So the machine was idle for half of the run, and overloaded for a quarter. Beside `DiskPairsIT`, a reboot in `GoneMachineIT` healed in 6.8 to
15.8 s, against 3 to 7.5 s. The lanes already ran at a low priority, which does nothing for the disk or for page faults.

## What we chose

- **Modules build side by side,** and the four with the longest tests fork four JVMs.
- **The Python tests run beside that.** They start nodes through the launcher, which builds when its jars are out of date. So that build
  comes first, or two Mavens would write the same files.
- **`DiskPairsIT` runs alone,** in a second execution. A tag selects it, since `-Dit.test` overrides `includes` and would run a class twice.
  With it gone, the others run six at a time.
- **So does `TortureIT`,** which costs about three minutes. It used to run last by chance, as the machine emptied. At a load of 250 it failed
  twice with no SQL answered for minutes, most likely because the sandbox runs at a low priority.
- **Alphabetical order** puts the ten short SQL classes last. Surefire's `balanced` order needs a file of timings that each run rewrites.

We did not put `DiskPairsIT` beside the unit tests, though that would save four minutes. Many of them run on real threads and timeouts.

A remote run returns only the end of its output. So a failed cluster prints the end of each node's log, and `scripts/test` repeats those
lines and the failures last.

## Where a reboot's time goes

Both times near the limit were in the case of a silent machine, which took about 2 s longer than that of a dead one. A rebooted node
probed all its peers, and a round lasts until its slowest answer. The silent machine accepts a connection and says nothing, so the round took
its whole timeout, though that member was out and its answer was not needed. A replica now skips a member that is out and not connected.
On four cores of a busy machine, three reboots went from 6.2, 7.8 and 7.4 s to 4.0, 5.6 and 5.3 s, the same as beside a dead one.
The groups now have leaders before the node's ports open, so the rest is the start of the process.

## A test that raced

`ExpiryBacklogIT` killed its node with 1.47 million snapshots left, and expected some to be left after the restart. At its 200,000 a second
that is 7 s of work, and the figure that it read was up to 1 s old. Expiry goes on from the moment the shard has a leader, while the test
still waits for all 24 shards to settle. Nothing was wrong with the node.

Its replacement crashes first at a pace that would need 400 s, and also checks that expiry goes on by itself. It then crashes at full
speed as before, and expects the same end.

Torture had a race of its own. A run goes on until it has done enough, but it asked for five inserts only once one had ended. If the first
ended after the faults, the run had stopped too soon and then failed for it. What it asks for now follows from the loads that it was given.
That does not make it pass on a starved machine. On four cores at a load of 150, the first statement took 204 s, and five had not ended after
six minutes. The others took 6 to 330 s, and mostly 0.3 s once the writers had stopped. No answer was wrong. Going on with the faults also restarts such statements.

## A race in the compaction test

`CompactionIT` failed once with "snapshot 1077 has expired", about 4 s after its last fault had healed. Its last step lists the retained snapshots and then their files, with no pin,
in tables that keep two snapshots and are compacted after 2 quiet seconds. So we take that answer to have been right, though the exception had no stack to prove where it came from.
That step now counts again, if the snapshot is indeed no longer listed. A pinned read must still never be refused, and now says so in its own words.

The whole of CI took 26 minutes on 32 cores, against an aim of 20.

## Not explained

`RebuildIT`'s case of two empty stores once saw `check` exit with 1 and name no missing file, before the test showed what `check` had
printed. A stoppage would have given another exit code, so it is not [the pause](false-stoppages.md). Seven more runs on four busy cores passed.
