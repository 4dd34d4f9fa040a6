# pandas' to_sql emptied its table in other ways

**Found by** an independent tester (a model). One of the ways was a known issue.

**How it showed.** With `if_exists="replace"`, a frame with a column `at`, or a chunk of over 2 MiB, left the table empty.

**Cause.** pandas drops, creates and fills the table in one transaction, but our DDL commits at once. So any failure of the `INSERT` loses the rows.
The first failed because SQLAlchemy quotes only PostgreSQL's reserved words, and we had DuckDB check the whole statement's syntax.

**Fix.**

- The names of an `INSERT` and a `COPY` are quoted before DuckDB sees them.
- A message can have 16 MiB of parameters, and a plain `INSERT` that is too long for a worker is staged as a batch is.
- For every other failure, `ReplacedTables` notes a table that a transaction drops and makes anew. If the transaction ends without a commit, and nobody has written to the new table, the port drops that and runs `UNDROP` for the former one.

**The option that we left.** Holding the `DROP` back until `COMMIT` would be atomic. But the port cannot know at the `DROP` that a `CREATE` follows, and every later statement, also those on the catalogs, would have to see names that only this transaction has.

**What is left.** The table is empty until the rollback, and comes back as `UNDROP` makes it. If the connection's node dies, its owner must run `UNDROP`.

**Cost.** A `DROP TABLE` in a transaction takes two more reads, and so does a `CREATE TABLE` after it.

**Tests.** In `test_postgres.py`: `test_to_sql_takes_columns_whose_names_only_duckdb_reserves`, `test_an_insert_can_take_over_two_mebibytes` and `test_a_table_gets_its_rows_back_if_its_replacement_fails`.
