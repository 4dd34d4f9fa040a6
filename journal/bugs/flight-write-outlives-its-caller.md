# A Flight write landed after its caller had gone

**Found by** an independent tester (a model).

**How it showed.** With a deadline of 0.7 s, a `DELETE` landed 20 s after its client had left. With 2 s it was cancelled.

**Cause.** The first call waits a second for the schema, and then returned a ticket without asking whether anyone was left to take it.

**Fix.** It cancels the query if its caller has gone.

**Cost.** None.

**Test.** `FlightSqlIT#alsoIfItGoesBeforeItHasTheTicket`.

**The rest of it.** Another independent tester (a model) left between the two calls, with a deadline of 1.1 s, and the `DELETE` landed again. No call is open then, so nothing can notice. A write now gets its ticket only once it has ended. The test's second deadline, of 2.5 s, shows it. The cost is that a write's own error comes from the first call and not the second, as it always did for a quick one.
