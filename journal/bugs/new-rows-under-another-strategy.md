# A model of new rows loaded every row in each run

A dbt model had the condition `new_rows(...)`, but its author had left out `incremental_strategy='new_rows'`. Three runs over 12 events left 24 rows, and each reported success.

Every other strategy first builds a staging table with `CREATE TABLE AS`. There `consumed()` is 0, as it must be for a full refresh, and the offset that the statement sets is dropped with the staging table.
The check for a target that has rows but no offset never ran, since the statement that wrote the target did not call `consumed()`.

The materialization now refuses such a model. It looks at the compiled SQL, so that it also sees a call in an ephemeral model.

The same trial found two other defaults that answered in silence where they should not have:

- After `DROP TABLE t PURGE`, or a drop beyond the tenant's 1,000, `UNDROP TABLE t` brought back an earlier table of that name. A drop that keeps nothing now ends the name's entry. Dropping a table that never had a row does not,
  since that is how one frees the name after a collector has made the table again.
- All events whose id was empty text counted as one event. They now land, as those with no id do.
