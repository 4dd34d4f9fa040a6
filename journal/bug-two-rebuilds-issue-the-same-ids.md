# Two rebuilds from one copy, or a backup, issued the same ids (partly open)

**Found by** reasoning when [the floor of ids](rebuild.md#how-far-to-jump) was designed.

**How it shows.** A shard is rebuilt twice from one copy, and both times the clock shows no time since that copy's last write. The first table after each rebuild gets the same id, and so the
same location, which the lost table's storage credentials can reach. The test holds the clock at that write, which is what a shard makes of a clock that is behind it.

**Cause.** The floor is a function of the copy and the clock. The first rebuild's floor was lost with the disks that held it.

We did not change the floor.

| option | why not |
|---|---|
| Refuse a rebuild while the clock is behind the last write | A copy that [a fast clock](bug-lone-node-fast-clock.md) had dated ahead could then not be rebuilt at all. Two wrong clocks that agree would still collide. |
| Add a random jump | A collision becomes unlikely, but half of the time the second floor is the lower one, so snapshot ids still go back. A jump that is wide enough also puts the floor ahead of the clock, which later rebuilds rely on. |

Ids that only increase need something that outlives the lost disks, and only the clock does.

**A backup did the same.** After a reboot it passes for a power cut, so no floor rises at all. Secrets' serials followed the clock for that reason, but an earlier rebuild puts them ahead of it. A new tenant could then get a lost one's
id, home and serial, and so honour its tokens.

**Fix.** Tables' and secrets' serials need only differ, so each now skips a random number below 2²⁸, which the command carries. A new table or secret meets a lost one's with a chance of about one in a hundred million.
Tables still take turns over the shards by their count. [Tenant ids](bug-rolling-backup-left-shards-apart.md) and [receipts](bug-receipt-after-a-backup.md) have their own fixes.

**Cost.** A tenant has serials for about 17 billion tables.

**Still open.** Snapshot ids and pin numbers are issued again in both cases. Snapshot ids must increase, so chance cannot help. A backup that is restored block by block differs in nothing from a power cut. The only sound cure
is to treat every reboot of all of a shard's nodes as a rebuild, which would give every table ids of 16 digits, a gap and new renderings each time. We judged that too large a change to make safely, and did not try it.

**Tests.** `ReviewTest#twoRebuildsFromOneCopyIssueDifferentIdsThoughTheClockShowsNoTimeSinceIt` and `#afterABackupNoTableGetsALostOnesIdAndNoTenantTakesALostOnesTokens`.
`RebuiltShardTest#norAfterABackupThatPassesForAPowerCut` is expected to fail.
