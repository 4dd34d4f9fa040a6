# The queues of the queries' timers were scanned from their starts

**Fixed** at level 6. It was suspected when [a home's chores](claims-stepped-over-every-done-chore.md) showed the same fault.

**How it showed.** We ran one shard's ledger on RocksDB with a simulated clock, for 600 s at 40 direct reads and 4 queued queries a second, which is one shard's share of 1,000 a second. Results lasted 2 minutes.
The table gives the thread's CPU time in the second half. The machine was very busy, and the steps that did not change were 13 to 27% cheaper in the second run too.

| request | before | after |
|---|---|---|
| the question whether anything is due, which a leader asks up to ten times a second | 11.3 ms | 0.6 ms |
| a claim of tidying, on each replica | 9.5 ms | 1.9 ms |
| a worker's beat, on each replica | 4.6 ms | 1.1 ms |

**Cause.** Each query passes through both queues several times, and leaves a tombstone each time. Every scan for due work began at time zero. The commands held up their shard's commits for that long, and an idle shard kept its tombstones.

**Fix.** A row for each queue says where it begins. A command that takes due work moves that up, at most once a second, and a row that is queued at an earlier time moves it back.
The homes' cure, a time that the command carries, did not fit: a ledger's work can be overdue when it is queued, and beats come from every worker.

**Tests.** `QueryLedgerTest#theQueuesAreNotScannedFromTheirStarts` and `#workThatIsOverdueWhenItIsQueuedIsStillFound`.

**What is left.** The tenants' turns and their own queues are still scanned from their starts. Only queries that wait for a worker pass through those.
