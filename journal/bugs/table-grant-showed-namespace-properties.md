# A grant on one table showed its namespace's properties

**Found by** an independent tester (a model).

**How it showed.** `read:hr.rooms` showed the comment of `hr`.

**Cause.** Engines must be able to load the namespace, and the reply was the same for everyone.

**Fix.** The properties are left out unless a grant covers the namespace.

**Cost.** None.

**Test.** `test_grants.py#test_a_grant_on_a_table_shows_no_properties_of_its_namespace` failed before the fix.
