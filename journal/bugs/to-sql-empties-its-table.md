# pandas' to_sql failed and left its table empty

**Found by** an independent tester (a model).

**How it showed.** It failed with its defaults, and with the guide's recipe on 20 columns. The only error shown was the rollback's.

**Cause.** pandas sends `CREATE INDEX` after it has replaced the table. The recipe made statements of over 256 KiB.

**Fix.** The port accepts a plain `CREATE INDEX` and does nothing. A rollback that fails repeats the first error. The recipe now counts values and not
rows; the limit is unchanged. A `to_sql` that replaces a table and fails for another reason still leaves it empty, because DDL commits at once.

**Cost.** The names in `CREATE INDEX` are not checked.

**Test.** `test_postgres.py#test_to_sql_works_with_its_defaults_and_a_rollback_tells_the_first_error`.
