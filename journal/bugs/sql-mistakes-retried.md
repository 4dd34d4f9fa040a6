# Mistaken statements were retried for six minutes

**Found by** an independent tester (a model), on what one tenant can do to the others.

**How it showed.** A view with the columns `a` (a struct with `b`) and `"a.b"`, or a table property that is no number, held a
slot for twenty tries and ended as a 429 with no cause.

**Cause.** Iceberg and Avro refuse with exceptions of their own. These were translated around a few chosen calls, and any
other counted as a fault of the worker.

**Fix.** They are translated once, around all planning and every proposal. Sending and what follows it stay outside, so that
a change that has landed is never reported as a 400.

A later review (by a model) saw that this made any illegal state a final 400, even a cancelled future or a broken check of our own. The 400 was true in that
nothing had changed, but it blamed the statement and logged nothing. Now only an illegal state that Iceberg throws is the statement's. We found no way to cause
another on a running cluster.

**Cost.** An illegal argument in our own planning is also a 400 at once, with its message.

**Test.** `SqlDialectIT#whatIcebergRefusesIsTheStatementsOwnFailure` and `ChangesTest`.
