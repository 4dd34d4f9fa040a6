# A cursor showed rows that had been undone

**Found by** an independent tester (a model), as a lead.

**How it showed.** A cursor `WITH HOLD` that was declared after a savepoint outlived `ROLLBACK TO`, with the rows that the rollback had undone.

**Cause.** Only the end of the whole transaction closed cursors.

**Fix.** As in PostgreSQL, a rollback to a savepoint closes those that were declared after it.

**Cost.** None.

**Test.** `test_postgres.py#test_a_rollback_to_a_savepoint_closes_the_cursors_that_came_after_it`.
