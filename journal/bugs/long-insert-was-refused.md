# pandas' `to_sql` failed for an `INSERT` of over 256 KiB

**Found by** an independent tester (a model).

**How it showed.** `to_sql(method="multi")` failed for 500 rows of 20 integers. It had dropped and created the table by then, so that stayed empty.

**Cause.** A statement's text is stored with its query, and has at most 256 KiB.

**Fix.** The PostgreSQL port cuts a long `INSERT ... VALUES` between its rows, and runs the parts in one transaction. The limit of a stored statement stays.

**Cost.** Each part is a query and a file. A message can now have 2 MiB. A larger one still fails, and still leaves a replaced table empty, because `DROP` and `CREATE` cannot be rolled back.

**Tests.** `test_to_sql_can_put_ten_thousand_values_in_one_insert` and `test_a_long_insert_lands_whole_or_not_at_all` in `test_postgres.py`.
