# With grants, a drop left a change without a final answer

**Found by** an independent tester (a model).

**How it showed.** A narrowed credential's resend got 500 for ever once its table was dropped, so its SQL statement never ended. Its planned scan got 404.

**Cause.** Requests that go by id were authorized by the present name, and a drop clears that.

**Fix.** The head keeps the last name in a field of its own. A resend whose table was renamed out of the grants gets 204. We weighed 403, but Iceberg's Java client takes that for leave to delete the files of a commit that has landed. A 200 with blank metadata could pass for an empty table. A second tester found that our own Java client then met a null pointer; its script is the only check of that repair.

**Cost.** A tombstone is longer by its name. A table that an earlier release dropped has no such name, so a resend gets 204 and a plan 404.

**Test.** `test_grants.py#test_a_dropped_table_keeps_the_grants_of_its_last_name` failed before the fix. `test_postgres.py#test_a_resend_tells_nothing_of_what_has_left_the_grants` now expects the empty success.
