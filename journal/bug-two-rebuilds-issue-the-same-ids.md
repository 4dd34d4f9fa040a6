# Two rebuilds from one copy can issue the same ids (open)

**Found by** reasoning when [the floor of ids](rebuild.md#how-far-to-jump) was designed.

**How it shows.** A shard is rebuilt twice from one copy, and both times the clock shows no time since that copy's last write. The first table after each rebuild gets the same id, and so the
same location, which the lost table's storage credentials can reach. The test holds the clock at that write, which is what a shard makes of a clock that is behind it.

**Cause.** The floor is a function of the copy and the clock. The first rebuild's floor was lost with the disks that held it.

We built none of these.

| option | why not |
|---|---|
| Refuse a rebuild while the clock is behind the last write | A copy that [a fast clock](bug-lone-node-fast-clock.md) had dated ahead could then not be rebuilt at all. Two wrong clocks that agree would still collide. |
| Add a random jump | A collision becomes unlikely, but half of the time the second floor is the lower one, so snapshot ids still go back. A jump that is wide enough also puts the floor ahead of the clock, which later rebuilds rely on. |

Ids that only increase need something that outlives the lost disks, and only the clock does.

**Test.** `ReviewTest#twoRebuildsFromOneCopyIssueDifferentIdsThoughTheClockShowsNoTimeSinceIt` is expected to fail.
