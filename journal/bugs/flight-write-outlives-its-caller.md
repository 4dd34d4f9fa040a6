# A Flight write landed after its caller had gone

**Found by** an independent tester (a model).

**How it showed.** With a deadline of 0.7 s, a `DELETE` landed 20 s after its client had left. With 2 s it was cancelled.

**Cause.** The first call waits a second for the schema, and then returned a ticket without asking whether anyone was left to take it.

**Fix.** It cancels the query if its caller has gone.

**Cost.** None.

**Test.** `FlightSqlIT#alsoIfItGoesBeforeItHasTheTicket`.
