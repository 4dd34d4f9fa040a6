# A restore got no answer for six minutes, and shards kept changing leaders

Several causes are fixed, each with a file of its own, and the run has since passed for its whole hour.

**Found by** `torture --all --backups --bucket URL --seconds 3600 --seed 4200`, on `b4f784c8`. It had nine cores, and shared its disk with a run of CI.

**How it showed.** The 28th fault, a drain, lasted from 2,060 to 2,701 s. A snapshot's restore was first sent at 2,368 s, and had no final answer six minutes later.
71 of its attempts timed out. Most of the others got 429, because shard 6 was not keeping up or had no leader. A restore on shard 1 went the same way for 327 s.
Elections rose from 3 to 18 a minute before the drain to between 37 and 51 after it. Four minutes after the drain the shards still did not all count as healthy, so the run stopped, at 49 minutes.

**What held.** No promise about data was broken among 149,491 acknowledged commits. Shard 6 went on committing for its other requests.
We started the three nodes again with no load. All shards were healthy about two minutes later, and `check` found no problem in 976 tables and 88,109 objects.
The run never reached its restore of a backup.

**Two guesses, neither tested.**

| guess | for it | against it |
|---|---|---|
| Each resend of a long restore starts the work again while earlier copies still run, and together they overload the shard's leader. Torture waits at most 24 s for an attempt. | In the last minutes, "not keeping up" was logged mostly for shards 1 and 6, which had the two restores. | Shard 6 already logged it before its restore began. |
| The disk stalled, since CI was then running many cluster tests. | Ten minutes later, starting nodes were still seen waiting for the deletion of files. | It does not explain why only restores went unanswered. |

The next step is to restore a table of many files on a quiet machine, with a client that gives up on each attempt early, and count the copies that run at once.

## Two more runs of seed 4200

Both shared the machine with other work, at load averages of up to 390. Neither finished its hour, and neither lost a commit.

- On `ee98219c`, 602 restores were acknowledged, and elections mostly stayed under 25 a minute. The run stopped after 48 minutes and 44 faults, for [another bug](unfinished-pact-blocks-the-next.md).
- On `8f65ceda`, it stopped after 29 minutes. A node's removal had ended, but one replica of a busy shard was still 5,581 entries behind when the wait ran out. Nothing slows a shard's writers for a follower that gets too little CPU.
  Our bucket's server had failed to start, so this run moved no file. Its verdict also says that a dropped name reappeared. The look-up that we traced showed a new table, whose creation seems to have been under way, and so unrecorded, when the run stopped.

## Three more

The first stopped after five minutes, for [a deadlock on a full disk](full-disk-deadlocks-rocksdb.md). The second stopped after 16, because [every write flushed](small-write-budget-flushes-every-write.md); that may also be why the replica above stayed behind.
With both fixed, the third kept every promise through 56 faults and 383,617 commits. We ended it ourselves after 28 minutes, since the build needed its cores.

## The whole hour

On `092ecb30`, the unchanged command kept every promise through over 840,000 commits and 90 outages of the bucket. It shared the machine, and we raised its priority.
On the same commit, none of the simulation's 100,000 seeds from 9000000 failed.
