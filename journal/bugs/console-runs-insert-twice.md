# The console could still run an INSERT twice

**Found by** an independent tester (a model), in the console: by leaving the page while it ran and pressing Run again, or by two presses of Ctrl+Enter 150 ms apart.

**Cause.** The running statement was remembered in the page's own variables, and only a mouse's double click or a held key counted as one press.

**Fix.** The tab keeps the id of each statement until it has seen it end. Run looks among the open queries first, and shows that run. The same text within half a second is one press.
A running query now also appears under Recent queries at once.

**Cost.** One more request, when the same text was left running.

**Tests.** `test_console.py#test_a_running_statement_is_not_started_again_after_a_visit_elsewhere` and `#test_two_quick_presses_run_a_quick_statement_once`.
