# Flight SQL gave a plain error for a write that went on

**Found by** a lead from a review (by a model), which we reproduced. We found the second way while reading the code for the first.

**How it showed.** A node got SIGTERM while JDBC updates waited on it. They ended with `UNAVAILABLE: Network closed for unknown reason`, which invites a
retry, and their queries stayed open. And a client that fetched a landed `INSERT`'s result while its tenant had 100 open streams got `UNAVAILABLE` too.

**Cause.** The port interrupted its calls and closed its connections at the same moment, so the replies raced the close. Our first test had one call, which
won that race and passed without a fix. With twenty, calls lost it. Apart from that, only the wait for a query knew that it had been submitted. Any
trouble before or after it kept its own status.

**Fix.** A stopping port lets gRPC end its connections in good order. Waiting only for the calls' threads passed the test too, but a reply could then still be queued. Once a query is submitted, every failure but the query's own is `UNKNOWN`, with the query's id.
Nothing can be said over a connection that breaks, and a call's sign-in is checked before its ticket is read. The manual says that both leave the outcome unknown.

**Cost.** A node takes up to 3 s longer to stop if a Flight client does not answer. Trouble in fetching a read's rows is `UNKNOWN` too.

**Test.** `FlightSqlIT#aWriteThatOutlivesItsNodeIsNotReportedAsFailed` and `#aWriteWhoseStreamIsRefusedIsNotReportedAsFailed`. Both failed before the fix.
