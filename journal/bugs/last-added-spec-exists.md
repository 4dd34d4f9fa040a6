# Racing replacements failed with "Cannot set last added spec"

**Found by** an independent tester (a model), under load.

**How it showed.** Of several `CREATE OR REPLACE TABLE` statements that each dropped the table's partitioning, some failed with 400.

**Cause.** A client adds a spec and makes it the default by the id -1. If another commit has just added the same spec, Iceberg's builder adds nothing,
and then refuses the -1. It does the same for schemas and sort orders.

**Fix.** `LastAdded` puts the id that the table has for that part in the place of the -1. A commit whose manifests name the spec by another id still gets 409.

**Cost.** One more pass over a commit's updates.

**Test.** `EvolutionTest.thePartThatWasAddedLastMayBeOneThatTheTableHas`, which failed before the fix.
