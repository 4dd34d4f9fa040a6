# One failed query broke its tenant's later SQL

**Found by** an independent tester (a model), who was trying long generated expressions. Release 0.3.0 has the fault too.

**How it showed.** A `CASE` of 2,000 branches with no alias failed with `BufferUnderflowException`. After that, the tenant's queries on that worker
failed with "Catalog write-write conflict". `SELECT get_type(id)` did the same.

**Cause.** Arrow's Java library imports no name of over 32 KB, and DuckDB exports no value of the type `TYPE`. Either failure came in the
constructor of `ArrowExport`, so nobody closed the result. An open result keeps its connection's transaction alive, with the views that it had created.
The worker took the exception for a mistake in the statement, and kept the process.

**Fix.** Both queries are now answered: columns are named after the import, and a type is given as text. An export that is refused closes its result.
Three more changes cover failures that nobody has foreseen.

- Any exception in the process that is not DuckDB's own verdict on a statement is an internal error, at which the worker ends the process. This holds inside a streamed scan too.
- The list of disabled optimizers is restored between statements. It belongs to the database, and pruning changes it for a moment.
- A used process that cannot be reset is replaced before the next statement starts, where that statement used to lose an attempt. This has no test of its own.

Ending the process after every failure would be simpler, but each typing mistake would then cost a new process, which takes about a second to start.

**Test.** `SqlGuardsIT#aFailureLeavesNothingBehindForTheNextStatement` and `#answersWithAColumnThatIsNamedByALongExpression`, and `NamesAndNestedTypesIT#givesATypeAsText`.
