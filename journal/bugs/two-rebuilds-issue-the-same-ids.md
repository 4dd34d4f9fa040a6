# Two rebuilds from one copy, or a backup, issued the same ids (partly open)

**Found by** reasoning when [the floor of ids](../design/rebuild.md#how-far-to-jump) was designed.

**How it shows.** A shard is rebuilt twice from one copy, and both times the clock shows no time since that copy's last write. The first table after each rebuild gets the same id, and so the
same location, which the lost table's storage credentials can reach. The test holds the clock at that write, which is what a shard makes of a clock that is behind it.

**Cause.** The floor is a function of the copy and the clock. The first rebuild's floor was lost with the disks that held it.

We did not change the floor.

| option | why not |
|---|---|
| Refuse a rebuild while the clock is behind the last write | A copy that [a fast clock](lone-node-fast-clock.md) had dated ahead could then not be rebuilt at all. Two wrong clocks that agree would still collide. |
| Add a random jump | A collision becomes unlikely, but half of the time the second floor is the lower one, so snapshot ids still go back. A jump that is wide enough also puts the floor ahead of the clock, which later rebuilds rely on. |

Ids that only increase need something that outlives the lost disks, and only the clock does.

**A backup did the same.** After a reboot it passes for a power cut, so no floor rises at all. Secrets' serials followed the clock for that reason, but an earlier rebuild puts them ahead of it. A new tenant could then get a lost one's
id, home and serial, and so honour its tokens.

**Fix.** Tables' and secrets' serials need only differ, so each now skips a random number below 2²⁸, which the command carries. A new table or secret meets a lost one's with a chance of about one in a hundred million.
Tables still take turns over the shards by their count. [Tenant ids](rolling-backup-left-shards-apart.md) and [receipts](receipt-after-a-backup.md) have their own fixes.

**Cost.** A tenant has serials for about 17 billion tables.

**Left open by that.** Snapshot ids and pin numbers were issued again in both cases. Snapshot ids must increase, so chance cannot help. A backup that is restored block by block differs in nothing from a power cut. The only sound cure
is to treat every reboot of all of a shard's nodes as a rebuild, which would give every table ids of 16 digits, a gap and new renderings each time. We judged that too large a change to make safely, and did not try it.

**Tests.** `ReviewTest#twoRebuildsFromOneCopyIssueDifferentIdsThoughTheClockShowsNoTimeSinceIt` and `#afterABackupNoTableGetsALostOnesIdAndNoTenantTakesALostOnesTokens`.

## A backup's files give it away

The runbook's backup is made file by file, and such a copy does differ from a power cut: its files have other inodes and times of birth.

**Fix.** Each run records those two of the log's header. A start that finds others, and that the machine's mark does not prove current, notes in each replica's state that it is copied. A leader with that note flags its first
batch, and every replica then raises its floor as after a rebuild, before the batch's commands. The note is dropped once that batch is committed, or when a voter without the note is heard. So one copy
beside two nodes' own disks moves nothing, and neither does a power cut.

| option | why not |
|---|---|
| Treat a copy as an old disk, and wait for `rebuild` | Moving a whole cluster to new disks would stop it, and two of three replicas would copy all their rows. |
| Have each node ask for the jump as it starts | A commit through a worker with an empty directory could come first. |
| Use the time of the last change to the inode | `chown` moves it, and some container platforms run that at every start. |

**Cost.** The log, a batch and the messages between replicas gain a field each, and a replica's state one. A cluster whose directories were all copied gets ids of 16 digits and a gap, even if the copy lacked nothing. If the leader changes
just as it commits the flagged batch, the floor rises twice.

**Tests.** `BackupTest`, whose two cases of a whole backup fail if the flag is ignored, and `UpAndDownIT#aBackupOnRebootedMachinesIssuesNoSnapshotIdAgain`, which was run only with the fix.

**Still open.** A snapshot of the volumes that is rolled back block by block keeps its inodes, and a backup that 0.2.0 made has no record of them. No node can tell the first from a power cut, since every byte that it can read is the same.
Raising the floor after every power cut would cover it, and would refuse every commit that was prepared before the cut and give all tables long ids. We did not try that.
`RebuiltShardTest#norAfterABackupThatPassesForAPowerCut` is expected to fail. Two rebuilds from one copy with the clock behind it are as they were.

## Raising the floor after every power cut was tried, and undone

We marked every disk that is not proven current as a copy. A shard then moves its ids whenever all its voters have rebooted, which covers rolled-back volumes. It also broke the ordinary power cut:

| test | how it failed |
|---|---|
| `RestartIT#killingStoppingOrRebootingAllNodesUnderLoadLosesNothing` | The snapshot ids no longer counted 1, 2, 3, as the manual says they do. |
| `QueriesIT#aWriteThatIsOpenAtAPowerCutOfAllNodesLandsOnce` | The write ended with "may or may not have landed". |
| `SimulationTest` | Many seeds reported a group that was rebuilt unasked. |

Leaving the ledger of queries out would mend only the second. By the code, each reboot of a lone node would also refuse the commits prepared before it, and put off the sweeps for a whole grace period.

A node reads the same bytes in both cases, so whatever it does for a rollback it does for a power cut. Only a record outside the volume could tell them apart. The file beside the configuration cannot be that record,
since the systemd unit makes it read-only. We answer for power cuts, so we kept them as they were.
`QueryLedgerTest#norAfterARollbackOfAllVolumes` is now the expected failure for a cancelled SQL write, which had had no test since [the guard was removed](sql-writes-run-again.md).
