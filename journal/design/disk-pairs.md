# Checking every pair of struck disks from outside

## The problem

The catalog and the store each test their own [recovery](coming-back.md), in one process. Neither sees a node's start, its
marks, or what `status` tells an operator. These tests were written from the promises, and not from the recovery code.

| the promise | where it is checked |
|---|---|
| An acknowledged commit, drop or upload is served through any node, or the request is refused | every case of `DiskPairsIT` |
| No snapshot id is issued twice, and a key is written once | the same |
| A part that refuses says so in `status` | every case that refuses |
| It serves when one node is struck, or when all merely reboot | the cases that must serve |
| Putting the newest disks back cures a lost majority | after each case in which no disk had the last writes |
| Beside a machine that has been gone for 30 s, either survivor heals within 15 s of its start, again and again | `GoneMachineIT` |
| Once `status` exits with 0, another node may die | `GoneMachineIT` |
| A rolling restart fails no commit | `BalancedAddressIT`, which was there already |
| A rebuild issues no id twice | `RebuildIT` |

## Making it affordable

| option | |
|---|---|
| A new cluster and history for each case | A history takes up to 50 s, and there are 135 cases. |
| One set of disks, copied to clusters on other ports | The map on a disk has the old ports, and a stopped root group cannot change it. Clients could be sent to another case's nodes. |
| **Each lane makes one history, and restores its disks and marks for case after case** | Chosen. |
| A shared archive of classes | It cut a start from 5.1 to 3.6 s of CPU, but needs a class path of its own. Not used. |

The price is that all three nodes start afresh in each case, so none meets the others' return with its memory intact. `GoneMachineIT`,
`LostDiskIT` and torture do that. On four cores the cases take about 20 minutes, nearly all of it starting JVMs.

A refusal cannot be told from a wrong answer that is yet to come. A case therefore keeps asking for 12 s after its last node has
started, which is longer than any node waits before it acts on a silence. Against the first release's recovery, the wrong answers came
within seconds: a dropped table was back, and committed objects were absent.

## What they found

- **Old copies of a pair.** Copies that were taken while the third node was out remember a group of two. Rolled back and rebooted,
  those two needed only each other, and served a dropped table, although the third had every write and was merely down. We found it by
  reading the rule, and added the history `BACK` to show it. The other three histories could not have.
- **The first advice did not work.** After a start on empty disks, the newest disks were taken for old ones, because that start
  had moved the marks. It is the likeliest way to get here at all: two disks that failed to mount. The first fix kept a mark that was
  there, and still failed after a reboot, when the wrong disk made a new one. Making none until a group runs stalled three seeds of the
  simulation, since a founder that crashed early then looked rebooted. Such a mark is now provisional: it proves its own disk, and disproves no other.
- **`status` exited with 0 too soon.** A node's replicas run before its store does, and until then it reports no figures, which
  counted as no trouble. The test killed another node within that second, as the runbook allowed, and the store stopped with the first still
  out. It showed in one of the first two runs. Such a node now shows as `starting or stopping`.

Twelve reboots beside a gone machine healed in 3.0 to 7.5 s from the start of the process, on four cores.
