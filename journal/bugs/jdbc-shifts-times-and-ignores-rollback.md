# Arrow's JDBC driver shifts times, and its rollback does nothing (open)

**Found by** an independent tester (a model), who followed the manual.

**How it showed.** In New York, `getTimestamp` gave 22:00Z for 12:00Z. The manual recommended that call. After `setAutoCommit(false)`, a `DELETE` and
`rollback()`, there was no error and the rows were gone.

**Cause.** Both are in the driver, in 18.3.0 and 19.0.0 alike. Its latest source has the same code; we could not get a build of 20.0.0.
It applies the calendar's offset with the wrong sign, and then reads the result in the JVM's zone, so an instant moves by twice the offset.
`TIME` shifts too, even as text or as a `LocalTime`. Its `commit` and `rollback` are empty, and the auto-commit flag never leaves the client.

**What we tried.** The driver does not tell the server its zone.

| attempt | result |
|---|---|
| Label the column with the client's zone, tried on the driver's own accessor | `getTimestamp` is right in January, and an hour wrong when clocks go back. `getObject(Instant.class)`, which is right today, then goes wrong in that hour too. |
| Send times as text | `getTimestamp` throws on a text with an offset, and gives the wrong instant for one without. The typed `getObject` calls throw, and tools no longer see a time. |
| `timeZone=UTC` in the URL, or a UTC calendar | An instant is still off by one offset, and in New York a `DATE` becomes the day before. |
| Declare that the server has no transactions | `supportsTransactions()` is false, and the driver accepts both calls anyway. |

The only way left to stop a lost rollback is to refuse all writes through this driver, which would break every program that writes as the manual says.
[Cancelling a write](jdbc-cannot-cancel-a-write.md) fails for the same reason: nothing reaches the server.

**Fix.** Its writes are now refused unless the URL has `allowWrites=true`. Version 18.3.0 does not name itself, so the server refuses any write that gRPC's
Java client prepares. The times have no fix in the server. The manual names the version, and the calls that are right in every zone.

**Test.** `FlightSqlIT#theManualsCallsReadTimesRightInAnyZone`. `#aRollbackUndoesAWriteOrIsRefused` checks the refusal. `#getTimestampIsRightOutsideUtc` is expected to fail.
