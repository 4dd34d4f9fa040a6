# The console showed an old run's result as new

**Found by** an independent tester (a model), in the console. A `DELETE` whose reply had been lost was run again later, said "3 rows changed", and changed nothing.

**Cause.** The tab keeps a request key until an answer settles it, so the second press was a resend. That is what keeps a lost `INSERT` from running twice, but nothing said so.

**Options.** Dropping the key after another statement would let "look with a `SELECT`, then run it again" insert twice while the first is still queued. Resending when the page
opens would let a reload run a statement.

**Fix.** The resend stays. The page says that Run did not start another, and when the run on screen began. The next press starts a new one. It costs nothing.

**Test.** `test_console.py#test_a_resent_statement_is_shown_as_the_earlier_run`.

**It came back through Reload.** The address kept the last query's id while the editor kept a newer text, so Reload showed "1 row changed" under an `INSERT` that had never run. Typing, or
pressing Run, now takes the id out of the address, and a result names its statement whenever the editor holds another.
`test_console.py#test_an_earlier_result_never_passes_for_that_of_the_editors_text` shows it.
