# Checking the promises from outside

## The problem

Each module had fault tests of its own, and the whole-cluster tests each struck one fault at one kind of request. Nothing
ran commits, renames, pins, compaction and collection together while faults overlapped, and nothing cut the network
between real processes.

## How a record is judged

| option | |
|---|---|
| A general linearizability search | Not tried. It is exponential in the requests left unanswered, and a run leaves thousands. |
| Comparing lists of files | Compaction changes them in commits that no client sees. |
| Replaying rows (chosen) | The reply to a commit gives its place in the order, so no search is needed. Each file holds one row with a new id, and compaction must change no row. |

Snapshot ids give the order, and one monotonic clock in the client process gives what came before what. A commit that was
abandoned in doubt has its rows left out of the replay; they must still show all or none, and the same in every read of a
snapshot. One name's changes are made in turn, so a greedy match of look-ups to changes is exact.

## Does it catch anything?

`CheckerTest` doctors a sound record in each way. That shows only the judge, so we also planted four bugs in a copy of the
real code. Three shared one run of 60 s with pauses and partitions (seed 11), and the fourth had its own (seed 12).

| planted bug | reported |
|---|---|
| The leader reads without asking a majority | 4 stale heads, all just after a pause |
| The collector ignores pins and tags | 33 failed pinned reads, 235 snapshots lacking rows, 273 problems in the audit |
| A request key goes as soon as its snapshot expires | 257 resends with another answer |
| An old disk is trusted, by the log and the store | 57 snapshots lacking rows, 141 stale heads, 137 ids that did not increase, 410 wrong names, 3 vanished objects |

We did not plant an acknowledgement before the sync: `kill -9` keeps the page cache, so this tool could not see it.

## Runs

Three nodes with the production JVM flags, on a 32-core machine whose load average from other work was 75 to 150. The
rates, 20 to 50 commits a second with outages included, say nothing of the product's speed.

| seed | faults | commits acknowledged | snapshots read in full | promises broken |
|---|---|---|---|---|
| 1 | 9 | 4,035 | 409 | none; the run failed because our Iceberg clients did not catch a connection error |
| 2 | 17 | 8,207 | 926 | none |
| 3 | 15 | 10,558 | 1,087 | none |
| 4, without client-side faults | 10 | 12,651 | 1,006 | none |
| 5 | 25 | 24,795 | 1,721 | none; the run failed on a logged error, and on our mistake with credentials (both below) |
| 5, shorter, after those fixes | 11 | 5,724 | 475 | none |
| 5, full length, with receipts, admission and batched writes | 31 | 34,396 | 2,509 | none |
| 5, full length, with paced cleanup | 31 | 32,522 | 2,282 | none |
| 6 | 11 | 14,112 | | **the cluster stopped and did not recover** (below); we ended the run, so its record was not judged |

## What was wrong

The runs found one small fault: a store that was stopping answered a refill with an internal error, and logged it as a bug.
It now refuses it as unavailable. Reading the code found two worse ones, both in restore, each shown by a test before its fix.

- **A restore could be refused and then applied.** After losing 50 races it answered 409, which clients take as final for
  the key. A copy on another node, as the Java client sends after half a second, could still land. It now answers 429.
  Torture sends each restore twice at once, but its tables were never busy enough for 50 losses in a row.
- **A restore could overwrite the wrong table.** Restores, pins and tags accepted a `table-uuid` in the body, as commits
  do, and ignored it. Only the one in the query counted. The Java client sends both, which hid it. Torture now tries this
  on every re-created table.

## An empty disk, then a reboot

Seed 6 (`--seconds 300`) emptied one node's disk, and cut another's power a second after the first had started again.
Nothing was committed from then on. The rebooted node must hear from both its peers before it votes; the empty one has no
history to tell, and needs a leader to get any. This is the price named in [coming-back.md](coming-back.md), one disk gone
and one unproven, but we had thought of it only for a machine that is dead. Started with `--vouch` on the rebooted node,
the same directories served within 5 s, every shard became healthy, and the audit was clean.

Waiting buys nothing here, since the lost copy will never return. An empty node now counts as heard, with an empty log;
[coming-back.md](coming-back.md#an-empty-disk-beside-a-rebooted-one) has the reasoning. We expected to change the store
too, but it already worked so: the empty node had been waiting for the root group, and had not started its store. With
the test unchanged, the same command then struck 19 faults, acknowledged 17,978 commits and kept every promise.

## Our mistakes

One run of `TortureIT` reported that a hold had ended early: the store answered `ExpiredToken` 18 s after a load that was
promised 60. The fault was the test's. It read with credentials that it had fetched earlier for writing, and not with those
of the load; two tables' credentials expired within 0.3 s of each other, though their loads were 8 s apart. It now reads
manifests and data with the load's own, and never renews them, which checks a promise that the first version did not.

An independent check of that change agreed, but found that it also excused any writer whose credentials the store called
expired, without looking at a clock. The client now renews and resends in that case, and the excuse held only when the
client's own clock agreed. A second check found that still too wide. The clock was compared with the expiry that the server
had stated, so a server that vended dead credentials would have passed, and it covered writers that had just renewed. Now only
an engine is excused, once a whole hold has passed since its load, on the record's clock. Iceberg's exception for a 401 had
also counted as an outage, and no longer does. Tokens last a day in these runs, so renewing one during a fault is not exercised.

At first every client roamed between the nodes. During a pause of 3.8 s only 3 commits were acknowledged, because every
client soon picked the paused node and waited. A stale read would have had nothing to miss. Now each node has clients that
never leave it, and faults last 2 to 9 s. Seeds 1 to 3 ran before that change.

## Two puzzles from seed 5

- **90 s to count as fully redundant after one `kill -9`.** We ran the seed again, printing what the wait was for, and got
  94 s after a one-way cut. The last fault had nothing to do with it: the node was still fetching the objects of a disk that
  had been emptied three faults earlier. It fetched 32 at a time, each with a round trip and a sync, which at a load average
  of 200 came to about 300 a second, of 36,000. Small objects now come up to 256 to a message and a sync: in three alternating
  runs of `StoreBenchmark`'s refill of 47,000, at a load average near 160, the rate went from 3,733, 4,485 and 4,182 a second
  to 19,406, 14,969 and 15,980. The first run's
  logs are gone, so we infer that it had the same cause.
- **No node had a copy of an object that one wanted.** The others drop a deleted object's bytes at once, and its tombstone
  reaches a node that missed it later. `RepairTest` now holds the tombstone back and shows the failed fetches. A refill
  that fails asks whether the object still exists before it complains.

## Clocks and disks without root

| option | |
|---|---|
| A small tmpfs, and `date -s` | They need root, and the second moves every process's clock. |
| libfaketime | Not tried. It does clocks only. |
| Hooks in the node | They would miss RocksDB, and put test code in the product. |
| A preloaded library of our own (chosen) | About 120 lines of C, steered through a shared file. A full disk is a budget of growth that deletions refill, so a log's preallocated room still works. |

## What the wider runs found

Each was fixed in the system. The first two commands then passed unchanged, and `TortureIT` runs full disks and SQL.

| command | found |
|---|---|
| `--seconds 60 --seed 22 --with ingest --faults clock_step` | A node with a stepped clock gave final refusals: 137 pinned reads and 41 resends failed. Two posts were also refused with a 400 and applied, because ingest passed on a refusal of its own file. |
| `--seconds 100 --seed 24 --with ingest,revocation --faults add_shard,drain,replace` | At a load average of 200, a restore had no answer in six minutes. Each lost race staged its whole difference again, so appends always won. |
| `--seconds 45 --seed 23 --with ingest --faults full_disk,full_disk_all` | A full disk halted every replica until a restart. Since the fix it logs one error that names the cause, which torture accepts. |
| `--with sql` | The audit called every query's result leaked. |

## Power loss on separate machines

Torture cannot lose unsynced writes, so we ran `bench commit --url ... --rate 300 --tables 200 --live-uploads` once for
95 s against three virtual machines of 4 cores whose disks drop unsynced writes when the power is cut. One lost power,
then all three at once, each coming back without its mark, and then one was cut off for 6 s. All 23,825 acknowledged
commits were there exactly once, 318 of unknown outcome having been resent. The benchmark never retries, so 3,881
commits were missed during the outages, most of them because their upload went to a node that was down.

## An hour on separate machines

`torture --with ingest,revocation --seconds 3600 --seed 40 --url ...` ran once, on `af9d86c`, against three virtual machines of
4 cores, from a fourth. SQL was left out, because the audit was already known to raise false alarms on its results.

The faults were power cuts that drop unsynced writes, of one machine and of all; full, one-way and bridged partitions of up to
70 s; pauses, SIGTERM and packet loss; disks capped at 10 to 150 operations a second, or filled; clocks stepped by up to 4 days;
3 empty disks and 4 old ones, three of them beside a laggard; a drain, the replacement of a dead fourth node, and two new shards.
Four more losses of a disk were skipped, as the cluster was not yet whole. The added nodes ran on the clients' machine.

| stretches of trouble | commits acknowledged | of them posts | snapshots read in full | audit |
|---|---|---|---|---|
| 95 | 319,185 | 98,917 | 20,568 | 174,042 objects, no problem |

**The run failed.** No answer was wrong, but in the last round two restores had no final answer in six minutes. That build
lacked the fix for starved restores, and we take this for the same fault. The hour has not been repeated since the fix.
The logs also had 13 errors from requests that outlived a stopping node's threads, and after the last old disk one node took
ten minutes to fetch its objects again, before bulk refill.

Two minutes of `--all --seed 41` on `73eec6c`, with a partition, a pause and two power cuts, then kept every promise: 6,526
commits, 74 queries and 68 inserts.

## Seed 6 on an overloaded machine

On `33b89c8`, at a load average of 200 to 305, `--seconds 300 --seed 6` failed: the shards were not all healthy for four minutes,
and a restore had no answer in six, although that build has the fix. Leaders were elected again and again, up to term 47, and
commits fell to about one a second. A benchmark was taking most of the cores at top priority. No answer was wrong. We suspect a lack of CPU, perhaps fed by resent restores, and have shown neither.

Reading the code then found one way for a starved group to stay behind: a command had 2 s for its queue and its entry together, so
behind a standing queue each was reported unknown as soon as it was appended, and resent. `151d765` mends that. On `bce9aac`, at a
load average of about 20, the same command kept every promise through 22 faults and 30,915 commits. Both the code and the load had
changed, so this does not show which mattered.

## Damage that waited

On `f2bf85a`, `--seconds 300 --seed 6` failed on a machine of 8 cores: shard 2 stopped for good, and said that two disks were empty or old. It was right.

| seconds | |
|---|---|
| 272 | Bytes are overwritten in node1's files. It restarts, finds the damage in two other shards, mends them, and is healthy. |
| 293 | Node3 is killed, and recorded as out. |
| 296 | Node1 happens to read a damaged block of shard 2, sets its rows aside, and starts to copy node2's. |
| 297 | Node2's disk is emptied. |

The test had waited for a healthy cluster, as an operator would, so the fault was ours: nothing looked for damage in the rows. RocksDB's compactions used
to rewrite everything within seconds, which hid that until [we stopped them](growing-rows.md#it-was-mostly-our-own-rule). On a real cluster the
wait could have been months. A node now checks all its rows after each start, and then daily.

We did not make the check a condition of health, since at full size it takes over a minute and a restart should take 15 s. So a window remains in which
damage is not yet known. The check reads each group whole and then rests, for an average of 100 MiB a second; we have not measured what that does to commits.
The check became a condition of health later, and [its first round then lost that pace](restart-and-idle.md).

A review, by reading, left these open. A sector that gives an I/O error is not classed as damage, so it is never mended, and the rest of that group goes unchecked that day.
A stop waits for the group that is being checked. Damaged rows are set aside even while another replica is down, so one bad block that nobody reads can then stop its shard.
And any I/O error in a checkpoint now reopens the rows, also one that left them healthy.

With the check, seeds 5, 6 and 41 kept every promise. That run of seed 6 struck 13 faults, and `ComingBackTest` is what shows the fix. So did 200 s on three separate machines
through nine real power cuts, six of them in two rounds that struck all three at once.

The failed run also reported a name that "should have shown" no table. We read that as an effect of the abort: of two racing creates one had won and
the other still waited for shard 2, and the winner is recorded only when both have ended.

## Seed 41

`--all --seconds 150 --seed 41` on `edf5534` failed twice over. While one node's clock was stepped, its worker signed S3 requests by the
machine's clock, and 8 sound queries failed. With that mended, the run stalled in the drain that follows: a copy from that node timed out
every 30 s. We suspected RocksDB's rate limiter, and [were right](wall-clock-waits.md).

On `343a356`, each on a machine of 8 cores, with the clock library unchanged:

| | faults | commits | verdict |
|---|---|---|---|
| `--seconds 420 --seed 5` | 28 | 18,372 | every promise kept |
| `--seconds 300 --seed 6` | 17 | 10,953 | the same, under [the stricter rule](coming-back.md#safety-wins) |
| `--all --seconds 150 --seed 41` | 5 | 15,527 | the same; the drain took 225 s at a load average of 70 |

All three passed again on `d4018a7`. In between, seed 41 caught the store's [redo log](small-uploads.md#one-sync) never recovering from a full disk.

The first attempt failed seeds 5 and 41 for a reason outside the nodes. Those machines give ports from 16384 on to outgoing
connections, and one took a node's port while it was down. Scratch clusters now use lower ports. Seed 41 also failed once on 4 shared
cores, when the removal of a node did not end within its four minutes.

## Not covered

By torture itself: position deletes, multipart uploads, TLS, SQL's rewrites, five nodes for longer than a move, the loss of a
founder for good, and damage to the sorted files of the store's index. Damage strikes only one node in a run.

## A false report of lost rows

One run reported that an acknowledged append was missing from snapshot 95 and from three later ones. Iceberg's client had built the append on 94, and we recorded
the number that the client had worked out. But an engine's append may land over our own compaction. Snapshot 95 had exactly the rows that the replay gives 94, a writer
that read 96 found the append's file there, and the later snapshots followed a restore of 95.

The record now takes the number from the server's reply. Such an append breaks the promise on conflicts if any client's acknowledged commit lies between its base and itself.
An independent reviewer (a model) agreed that nothing was lost, and found one gap: an append over a commit that landed unacknowledged now passes. It also noted that the client went back to its own number, in silence, if the reply lacked its snapshot.

Both are now closed. Every writer of a table that engines share lists the table's snapshots after each of its commits. There are at most seven such writers and the table keeps 20 snapshots, so none expires unlisted.
Each snapshot between an append and its base must have been listed as a `replace`, which no client sends, and one that was never listed fails the run.
An engine finds its own snapshot in those lists by a property, and the run fails if it is absent or the reply gave another number.
We did not rely on the reply's list alone, because a node that is paused between a commit and its reply can rightly answer with a list from which all of these have expired.

## The write buffer, backups and the bucket

Torture's writers uploaded every file, so a run never touched the write buffer. It made no backup either, and its tables' files were far too small for a bucket.

**Posted files.** Posting to the busy table is not enough, because compaction replaces all of a pack's files at once and the pack is simply deleted. So there is also a table without compaction, from which a client removes files at random.
Some files are padded before their footer, to 60 KB so that their packs move to the bucket, or to 300 KB so that they go there themselves. No client can see a repack, so the nodes now count them, and a run without one does not pass.

**The bucket's outages have their own schedule.** As one more kind of fault, an outage would never have met another fault, would have come once in 28 strikes, and would have changed what every old seed draws.
Torture does not start the S3 server, because that would have put one on the class path of every build.

**The first whole run of the backup drill reported lost rows, and was wrong.** The restored cluster had compacted two tables before they were read, and a restored table's next id is far above all old ones. The checker took that id for the old cluster's newest snapshot.
The drill now asks the table which ids it skipped, and holds its rows to the snapshot just before them.

**Rounds.** A run on torture's own cluster kept the same tables throughout. Each commit's record holds a bit for every earlier row, so by our estimate an hour would have needed tens of gigabytes. It now moves to new tenants every five minutes, as a run on separate machines always did.

## Release 0.6.0 has no whole hour

    ./tallyhouse torture --all --backups --bucket URL --seconds 3600 --seed 7301

This ran on 12 cores of its own, beside a crowded machine. Two samples of stolen CPU gave 14% and none. **It stopped after 48 minutes, and failed.**
By then it had caused 34 faults, every kind among them, and 72 outages of the bucket, and 190,969 commits were acknowledged. The four rounds that ended had no violation. The fifth had two real failures, both of progress:

- **A new node's arrival did not end within four minutes.** It still had 44 placement groups to take, and groups were landing until the end. The earlier replacement and drain had taken 652 and 391 s, in several steps.
  The code that copies a group is as in 0.5.0, which passed an hour on 16 cores. We did not find out whether the fewer cores or this release's priorities make the difference.
- **Two queries ran for over six minutes, and a third failed** once four of its workers had died. The logs show the first two starting over because the bucket was out. One outage of a few seconds discards all of a query's progress.

The verdict also names a pinned read that failed, and a table that showed under a dropped table's name. Both came in the second in which the run gave up and closed its clients.
The read's error is "the client is closed". The table's id appears nowhere else in the record, so it is not a dropped table, and we take it for one whose create lost its reply to the closing.
The fifth round's tables were never read at the end, and the backup was not restored.
