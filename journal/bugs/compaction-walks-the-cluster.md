# A turn of compaction that ended its worker was offered to the next for ever

**Found by** a review of the code (by a model). No node was seen to die of it.

**Cause.** A claim that is never finished comes due again when its lease ends, and nothing counted that. Each of a worker's six turns could also hold 256 MB of
delete keys, whatever its heap.

**Fix.** The keys of all turns together get half the heap at most, which changes nothing at the default 3 GB. The shard counts the turns lost in a row. From the third, the wait
grows fourfold each time, to between 12 and 24 hours, and differs between tables so that those that shared a turn with the bad one get away from it. Giving up for good would
also stop erasure in a table that had only met an outage.

**Cost.** After an outage that fails three turns of a table, its next may wait several times as long as the outage lasted. One new field in the table's row.

**Test.** `CompactionTest.aTableWhoseTurnsEndTheirWorkersIsOfferedEverMoreSeldom`. The share of the heap has no test.
