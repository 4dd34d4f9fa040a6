# Turning a column into text undid other changes

**Found by** an independent tester (a model).

**How it showed.** `ALTER COLUMN ... TYPE VARCHAR` undid another client's finished change of partitioning or order, or its rename in an empty table.
It also set the codec to zstd.

**Cause.** The commit set the whole definition but asserted only part of it. Iceberg's replacement adds a new table's default properties.

**Fix.** The commit asserts the schema, spec and order, and sets only the properties that its statement names. A first draft passed all the loaded
properties, which would have undone a change to one. The catalog knows SQL's replacement of an empty table by its summary.

**Cost.** The commit is made again after such a change.

**Test.** `SqlConflictsIT#aColumnThatBecomesTextUndoesNoOtherChange`.
