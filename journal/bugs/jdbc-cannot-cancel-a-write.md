# The JDBC driver cannot cancel a write 

**Found by** an independent tester (a model), on SQL.

**How it showed.** After `Statement.cancel()`, or past `setQueryTimeout`, a `DELETE` ran on and landed. `executeUpdate` then
returned its count, so the program was told the truth, but late.

**Cause.** The bytecode of driver 18.3.0 shows it. `AvaticaStatement.cancel` cancels the open result set, if there is one,
and sets a flag. An update has no result set, and blocks in `executeUpdate` with only the connection's options, so nothing
reaches the server.

**Fix.** None is possible in the server. The driver runs a statement as a query, which it can cancel, only if the statement
is described with columns. It then sets the update count to -1 and reports a result set, which would break every program that
writes. We expected closing the connection to cancel
the write, and a test showed that it does not. A connection that breaks does.

**Cost.** The driver's writes are therefore [refused by default](jdbc-shifts-times-and-ignores-rollback.md).

**Test.** `FlightSqlIT#aWriteIsCancelledWhenItsClientGoesAway`. `#aRollbackUndoesAWriteOrIsRefused` checks the refusal.
