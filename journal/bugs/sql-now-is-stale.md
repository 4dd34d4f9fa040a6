# `now()` was the time of the previous statement

**Found by** two independent testers (models), on SQL and on engines.

**How it showed.** After a quiet spell, a filter on the last hour missed acknowledged events, and inserts stored old times.
Once the time was 701 s behind.

**Cause.** DuckDB's `now()` is the start of the transaction. A process opened its next transaction when it was put back, or
started as the spare, and then waited.

**Fix.** `BEGIN` is sent when a statement takes the process. That alone leaves `AT (TIMESTAMP => now())` open to a worker
whose clock is a little behind the shard's, so a moment that is not before `now()` means the head.

**Cost.** One more message to the child for each statement, which nobody waits for. It was not measured.

**Test.** `SqlDialectIT#nowIsTheStatementsOwnTime`. It runs on one clock, so it does not show the part about two.
