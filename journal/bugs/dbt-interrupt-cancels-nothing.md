# Ctrl-C in dbt cancelled nothing, and the statement landed later

**Found by** an independent tester (a model), with stock dbt on 0.4.0.

**How it showed.** A slow model was interrupted, mended and built. A minute later the first statement replaced the mended table.

**Cause.** The adapter submitted with a wait of ten seconds, and learned the query's id only from the reply. Until then it had nothing to cancel.

**Fix.** It submits without waiting. A cancellation waits for a submission that is under way, and the session sends no later statement but a `ROLLBACK`.

**Cost.** Each statement takes one more HTTP request. It was not timed.

**Test.** `test_dbt.py#test_an_interrupt_cancels_a_statement_that_has_just_begun`.

The tester's script was rerun once, on a crowded machine. It gave up waiting for its model to start, for a cause that we did not trace, so it has not confirmed the fix.
