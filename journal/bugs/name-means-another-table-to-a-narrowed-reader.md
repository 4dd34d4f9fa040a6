# A view gave a narrowed reader another table's rows

**Found by** an independent tester (a model).

**How it showed.** A view of `Sales.orders` gave the rows of `sales.orders` to a credential that could read only that one.

**Cause.** A hidden name looks absent, so SQL went on to the name's second meaning.

**Fix.** A name is refused if it has a second spelling and the grants do not cover the first. That depends on the grants alone, so it reveals nothing.
The same rule would refuse every name that begins with the tenant, so any credential may now ask whether a namespace has the tenant's name.

**Cost.** Narrowed credentials, and the views that they read, must spell names as they are stored. That one namespace's existence is not hidden.

**Test.** `test_postgres.py#test_a_name_never_means_another_table_to_a_narrowed_reader`.
