# `ALTER ... IF EXISTS` of a hidden table passed for done

**Found by** an independent tester (a model), while it tried [the fix of the same fault in `DROP`](sql-refusals-named-no-grant.md).

**How it showed.** A credential renamed a table outside its grants with `ALTER TABLE IF EXISTS`. The statement finished, and the table kept its name.

**Cause.** A hidden table gets 404, which `IF EXISTS` tolerates. Our first fix put the check in `DROP` alone, which was too shallow. We guessed that `DROP SCHEMA IF EXISTS` had the fault too, but it was already refused.

**Fix.** The check is now where all DDL resolves the name that it changes. A hidden name gets 403, whether or not a table has it.

**Cost.** `ALTER` and `COMMENT` on a name outside the grants get 403 where they got 404.

**Test.** The three cases of `ALTER` in `test_grants.py#test_a_refused_statement_names_the_grant_that_it_needs` failed before the fix.
