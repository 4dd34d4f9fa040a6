# Ended queries slowed other tenants' commits

**Found** by an independent tester (a model). **Fixed;** nothing that is stored or sent changes.

**How it showed.** Eight sessions ran `SELECT 1` through the queue. Another tenant's median commit on their home shard rose from 5 ms to 116 within 7,000 queries, while that on a second shard stayed at 5.

**Cause.** Each submission, beat and end scanned the tenants' turns and the untried queries from their starts, over the tombstones of all earlier queries. We had [noted this and left it](the-ledgers-queues-were-scanned-from-their-starts.md), believing that few queries pass through there.

**Fix.** Scans now [leap over the runs of tombstones](../design/dead-runs.md) that earlier ones have met. A scan for so many rows also no longer takes a step beyond the last.

**Test.** `QueryLedgerTest#endedQueriesCostLaterOnesNothing`.
