# A READ ONLY transaction could write

**Found by** an independent tester (a model).

**How it showed.** `SET TRANSACTION READ WRITE` was obeyed after the transaction had read. A change of the default acted on the open transaction too.

**Cause.** The mode was an ordinary setting.

**Fix.** `BEGIN` fixes the mode, and it cannot be loosened after the first query, as in PostgreSQL.

**Cost.** None.

**Test.** `test_postgres.py#test_a_transaction_stays_read_only_once_it_has_read`.
