# A small budget of write buffers made every write flush

**Found by** `torture --all --backups` with seed 4200.

**How it showed.** In the run's sixteenth minute, one replica had been behind for four minutes, and then needed a copy. That node's databases had stopped their writes over 6,000 times for lack of free buffers. Nothing was lost.

**Cause.** Each group's buffers take about 1.9 MB as soon as they hold a row. Torture allows 16 MB for seven groups, so the budget was always nearly spent, and RocksDB flushed at almost every write. The replicas' thread waited for those flushes, which is long on a crowded machine. An earlier run's lagging follower, which we blamed on the CPU alone, probably had this cause too.

**Fix.** A buffer and its blocks are sized from the budget.

**Cost.** None: with the default budget, all sizes are as before.

**Test.** `RocksTuningTest#idleGroupsDoNotUseUpASmallBudgetOfWriteBuffers`.
