# Trino's failed creation left an empty table

**Found by** an independent tester (a model).

**How it showed.** A `CREATE TABLE IF NOT EXISTS ... AS` failed on a bad value. Its retry succeeded, and the table had no rows.

**Cause.** Trino stages a creation only if the namespace has a `location`, as its source shows. Ours had none, and a chosen one is refused.

**Fix.** Iceberg's Java library is shown a location for each namespace, and a new table that asks for one below it gets its own as usual. Trino's requests look like any Java program's.

**Cost.** Java programs and Spark see one more property of a namespace.

**Test.** `TrinoIT#aCreationThatFailsLeavesNoTableForItsRetryToFind`, which runs only by name.
