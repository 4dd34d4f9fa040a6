# A query that failed after its first rows said only "Interrupted!"

**Found by** CI, on `e174514a`. `SqlWritesIT#aFailedStatementLeavesNoTrace` expected `error('late')` and got `INTERRUPT Error: Interrupted!`.
The same test had passed in every earlier run, so it refused a whole submission.

**How it showed.** The query still failed with 400, and no row was wrong. But the user was not told why, and the worker could not see an
error that it must treat otherwise, such as a full disk or exhausted memory. The test's own query did not show it in 15 tries.
One that streams from a `DISTINCT` on four threads showed it in 3 of 15.

**Cause.** When one of DuckDB's threads fails, it records the error and sets the connection's interrupt flag. `SimpleBufferedData::ExecuteTaskInternal` (read at 1.5.5, and
unchanged on the newest main that we had) tests that flag first, outside the handler that swaps an interruption for the recorded error. The fetch then
ends the query, and the error goes with its executor. Only streamed results pass that way, and only when another thread meets the error.

The same mistake had two more forms:

- The queries that read a streamed table's files are streamed too. With a delete file they run in parallel, so a damaged value also read as "Interrupted!", in writes as well.
- If rows were waiting behind the error, DuckDB returned a chunk with the error already set. We looked for errors only at the end, so the next fetch wrapped it
  in "Attempting to execute an unsuccessful or closed pending query result". `Lockdown` tells a full disk by the message's first words, and would have missed it.

**What would not work.** The C API has no way to the recorded error. Accepting either message in the test would have hidden a real fault. Calling the failure temporary, so that the worker
tries again, would meet the same chance each time. The first plan was to ask again on the same connection, but the interruption has
ended the transaction, and the statement's views with it. Not streaming at all would hold whole results in memory.

**Fix.** We never interrupt DuckDB, so an interruption always stands for a lost error. The query is then run once more, on the same snapshots, under `EXPLAIN ANALYZE`, which computes every row, keeps none and does not stream.
Its error is the answer. If it has none, as may happen with `random()`, the message says so. A batch of files is run again in the same way, alone. Every fetch now looks for an error.

**Cost.** A query whose error was lost runs up to twice as long before it fails. Queries that succeed make one more native call for each chunk of 2,048 rows, which was not timed.

**Tests.** `SqlReadsIT#aQueryThatFailsAfterItsFirstRowsNamesItsCause`, `#andNothingElseIfRowsWereWaitingBehindTheError` and `#soDoesOneThatStreamsPastDeletesIntoADamagedValue` each failed before the fix.
The first and the last ask 50 times, since the fault is a race; with the fix no outcome of the race fails them. `SqlWritesIT` is unchanged.
