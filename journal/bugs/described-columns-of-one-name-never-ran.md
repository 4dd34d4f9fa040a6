# A described query with two columns of one name could never run

**Found by** an independent tester (a model), with asyncpg.

**How it showed.** `SELECT x.id, y.id ...` always failed as a stale plan.

**Cause.** We described the query as a subquery, in which DuckDB renames the second column to `id_1`. The run then had other names than the client had been told.

**Fix.** It is described in parentheses with `LIMIT 0`, which keeps its names.

**Cost.** None.

**Test.** `test_postgres.py#test_a_described_query_can_have_two_columns_of_one_name`.
