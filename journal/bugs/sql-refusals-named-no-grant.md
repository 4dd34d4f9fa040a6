# SQL's refusals named no grant, and a hidden table's drop passed for done

**Found by** an independent tester (a model).

**How it showed.** `INSERT`, `UPDATE` and `DELETE` on a table with only `read` got a 403 that did not say which grant was missing. `DROP TABLE IF EXISTS` of a table outside the grants finished, and the table stayed.

**Cause.** The writes were refused by the role, or by the store, before any route checked the grants. The drop first looks its table up, and a hidden one gets 404.

**Fix.** A reserving pin and an `INSERT` check the grant first. A drop of a hidden name gets that 403 too, whether or not a table has the name, so it tells nothing.

**Cost.** A script that drops absent tables outside its grants now fails.

**Test.** All five cases of `test_grants.py#test_a_refused_statement_names_the_grant_that_it_needs` failed before the fix.
