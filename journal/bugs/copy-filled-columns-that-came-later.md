# COPY filled columns that came after it began

**Found by** three independent testers (models), each by itself.

**How it showed.** One connection dropped `email` and a post added `country` while another loaded `(id, email, plan)`. The load succeeded, with addresses in `plan`. A new column alone failed the load at its end.

**Cause.** The port described the columns before the first row, but the statement that adds the rows matched them again, by position or by name, after the last.

**Fix.** `StagedRows` notes the table's UUID and the columns' ids at the start, for a `COPY` and for a batch alike. The worker fills those columns, whatever they are called by then,
and refuses the load if one is gone. Below level 7 it is sent the names from the start, which cures all but a name that has passed to another column.

**Cost.** In a transaction, a batch with no list of columns is described first, since the transaction's snapshot may have fewer columns than the table.

**Tests.** `test_postgres.py#test_a_copy_fills_the_columns_that_it_began_with` and `#test_a_transactions_batch_fills_the_columns_of_its_snapshot`.
