# Writers could outrun cleanup for as long as they liked

**Found by** our own benchmarks, in which compaction [fell behind](../design/separate-machines.md), and one very hot table's collection [never kept up](collection-stalls.md).

**Cause.** Nothing tied writers to compaction. Late expiry or collection halved a tenant's limits, but only down to 1/64, and only while the work was overdue. A table that gets its turns on time, and too little done in each, never is.

**Fix.** `Arrears` keeps three debts in a table's row: how much its live files, its doomed objects and its history have grown since that chore last caught up.
Five minutes after a debt passes 4,096, the shard answers the table's commits with 429 until the chore has paid some of it off. Rewrites, restores and replacements pass.

We weighed a limit on the backlog itself, but a backfill would then stop a table's writers for hours. So a debt is capped, and writers wait for at most 4,096 to be worked off.
One commit passes every 10 seconds in any case, so that a cluster with no worker is not stopped too. Our first draft counted snapshots by their ids, and `RebuiltShardTest` showed that a rebuild's gap then slowed the table.

**Limits.** A backlog still grows if cleanup cannot match one commit to each table in 10 seconds, or if each commit has over 4,096 small files and they keep coming.
It also slowed writers [for work that could not be done](backup-slowed-a-busy-table.md).

**Cost.** A table's row has up to four more small fields. Writers that outrun cleanup get 429.

**Tests.** `ArrearsTest` runs the real shard with the test as its worker. It was not run before the fix, and no cluster was overloaded for five minutes to see the rule act.
