# A grant on a table opened a namespace of the same name

**Found by** an independent tester (a model).

**How it showed.** `read:app.users`, given for a table, also read `app.users.passwords` once someone made that namespace. The reverse held too.

**Cause.** A grant is a path, and does not say which kind it means.

**Fix.** Stored grants cannot be given a kind afterwards, so the home shard refuses whichever comes last of the table, the namespace and the grant. We first meant to refuse every such pair of names, but then a tenant that has one could not be restored from its backup.

**Cost.** Such a creation or rename gets 400. A tenant's restore leaves out a credential whose grant is ambiguous, and says so; that path has no test. A grant that was already ambiguous at the upgrade stays so, and the changelog says how to find it.

**Test.** `test_grants.py#test_no_grant_names_both_a_table_and_a_namespace` failed before the fix.

## A grant below such a name listed the table

**Found by** a reading of the code (by a model), and then reproduced. With `read:h.pay.rates`, the listing of `h` had the hidden table `h.pay`. It showed no row or column. By reading, `DROP TABLE IF EXISTS h.pay` also reported success, and dropped nothing.

**Cause.** Both asked whether a grant leads through the name, which is right only for a namespace.

**Fix.** For a table or view, they ask whether a grant covers it.

**Tests.** `test_grants.py#test_a_grant_in_a_namespace_lists_no_table_of_that_name` failed before. `#test_a_refused_statement_names_the_grant_that_it_needs` has the drop.
