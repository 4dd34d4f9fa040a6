# The second ending of a transaction could get 500, and strand a query

**The problem.** A tester (a model) found `NoSuchElementException` twice in a new node's log, after six minutes of transactions during a rolling upgrade. The checker had passed the run, since a client may be told 500.
The upgrade was not the cause, and 0.5.0 has the same code.

A `ROLLBACK` after a `COMMIT` is submitted twice: first under the transaction's key, which is refused, and then under its own. The worker writes its offer to take a query into the caller's builder.
If it had a slot for the first try and none for the second, the first offer was sent again. The ledger then gave it a query that it had no slot for, which nobody ran until its lease lapsed.

**The options.** The route could copy its builder, but the next caller that sends one twice would meet the same fault. The worker now clears the offer whenever it has no slot.
