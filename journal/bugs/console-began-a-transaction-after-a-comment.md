# The console took a `BEGIN` that followed a comment

**Found by** an independent tester (a model), who read the console's check.

**How it showed.** `/* c */ BEGIN` was not refused, though the console carries no transaction from one statement to the next. Whoever then tried out a `DELETE` could not have rolled it back.

**Cause.** The check skipped only comments that begin with `--`.

**Fix.** It skips block comments too. It does not follow one that is nested in another.

**Cost.** None.

**Test.** The second case of `test_console.py#test_a_refused_statement_says_why_and_where` failed before the fix.
