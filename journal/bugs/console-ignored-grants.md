# The console took no account of grants

**Found by** an independent tester (a model).

**How it showed.** Back showed the previous credential's table names to the next one of the same tenant. The Credentials page said that every role covers the tenant. Usage repeated a 403 every two seconds. The operator's list of queries did not show its age, and Usage called a count of refusals by limits "Refused requests".

**Cause.** The pages were written before grants, when a tenant's credentials all saw the same names.

**Fix.** History entries belong to a client id. The list shows grants, a live page stops at a 403 (at first also at that of a suspension, as a second tester showed), the operator's list gives its time, and the count has its right name.

**Cost.** Another credential that signs in after an expired session starts on the first page, so one existing test now opens SQL again.

**Test.** Four tests of `test_console.py`, from `#test_back_shows_nothing_of_the_same_tenants_last_credential` on, failed before the fix. `#test_usage_counts_open_queries_and_says_which_refusals_it_counts` checks the label.
