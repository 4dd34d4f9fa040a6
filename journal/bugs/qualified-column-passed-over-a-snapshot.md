# `app.users.id` passed over `app.users AT (...)`

**Found by** an independent tester (a model).

**How it showed.** In a subquery over an older snapshot, the column meant the outer query's row, so `NOT IN` found nobody.

**Cause.** In the child, that snapshot is a view of another name, with the table's name only as its alias. A table with its row numbers is in another schema in the same way.

**Fix.** `QualifiedColumns` refuses a column with its schema in the scope of such a table. Dropping the schema would be wrong wherever a nearer table or alias has the same name.

**Cost.** Such a statement needs an alias. Before, it either failed or was wrong, unless a deeper subquery read the same table.

**Test.** `FaultyOperatorsIT#aColumnWithItsSchemaDoesNotPassOverASnapshot`.
