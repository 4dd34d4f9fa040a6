# A view gave a narrowed reader another table's rows

**Found by** an independent tester (a model).

**How it showed.** A view of `Sales.orders` gave the rows of `sales.orders` to a credential that could read only that one.

**Cause.** A hidden name looks absent, so SQL went on to the name's second meaning.

**Fix.** A name is refused if it has a second spelling and the grants do not cover the first. That depends on the grants alone, so it reveals nothing.
The same rule would refuse every name that begins with the tenant, so any credential may now ask whether a namespace has the tenant's name.

**Cost.** Narrowed credentials, and the views that they read, must spell names as they are stored. That one namespace's existence is not hidden.

**Test.** `test_postgres.py#test_a_name_never_means_another_table_to_a_narrowed_reader`.

## That fix refused too much

Another independent tester (a model) showed that a narrowed reader could no longer read an owner's view of `Sales.Orders`, though only `sales.orders` existed. The reader could do nothing about it, and 0.4.0 had allowed it.
We had even weakened a test, and patched the dbt adapter, to fit the refusal. Both are undone.

A name is now refused only if its hidden spelling exists. For that, a `HEAD` is answered truthfully if its path differs only by case from a granted one.
That reveals whether such a twin exists, which we had wanted to avoid, but any rule that gives all readers one meaning and refuses nothing else must reveal it. It costs up to two more look-ups for a name with capitals.
The same test now checks both sides, and failed before.
