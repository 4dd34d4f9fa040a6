# Compaction stayed off long after an outage

**Found by** an independent tester (a model). After a store had been full for 150 s, a busy table waited 384 s for compaction, and had 10,099 files by then.

**Cause.** A worker that met a passing refusal dropped the turn without a word. The shard counts such turns as crashes, and waits four times longer after each, up to a day.

**Fix.** The worker ends such a turn, and asks for the next in 30 s. That uses an existing command, so it works before an upgrade is final. A lower cap on the wait would have let a table that really crashes its workers do so more often.

We read the other chores for the same flaw. Collection, packing and sweeps wait for one lease however often they fail, and a file is remembered as unreadable only if the store was not at fault.

**Cost.** A table with a file that stays unavailable is tried every 30 s, or sooner if many files arrive.

**Test.** `CompactionTest#anHourOfRefusalsCostsNoLongWaitAfterIt`, with refusals of the pin, a read, the upload and the commit. `#aTableWhoseTurnsEndTheirWorkersIsOfferedEverMoreSeldom` is unchanged.
