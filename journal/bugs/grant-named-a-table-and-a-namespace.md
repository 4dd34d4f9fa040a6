# A grant on a table opened a namespace of the same name

**Found by** an independent tester (a model).

**How it showed.** `read:app.users`, given for a table, also read `app.users.passwords` once someone made that namespace. The reverse held too.

**Cause.** A grant is a path, and does not say which kind it means.

**Fix.** Stored grants cannot be given a kind afterwards, so the home shard refuses whichever comes last of the table, the namespace and the grant. We first meant to refuse every such pair of names, but then a tenant that has one could not be restored from its backup.

**Cost.** Such a creation or rename gets 400. A tenant's restore leaves out a credential whose grant is ambiguous, and says so; that path has no test. A grant that was already ambiguous at the upgrade stays so, and the changelog says how to find it.

**Test.** `test_grants.py#test_no_grant_names_both_a_table_and_a_namespace` failed before the fix.
