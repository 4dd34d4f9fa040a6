# dbt took an existing table for absent, and replaced it

**Found by** an independent tester (a model), with stock dbt on 0.4.0.

**How it showed.** Each run wiped a snapshot's history or an incremental model's rows, if it named another database or an unquoted schema with capitals.

**Cause.** Statements leave the database out and fold unquoted names to lower case, but the listing of tables did neither. dbt found no table, and its first build was a `CREATE OR REPLACE`.

**Fix.** The listing answers for the database that was asked for, and looks names up as the catalog stores them. A first build is a plain `CREATE`, so any other miss is an error. Comparing names without regard to case was rejected, because `Marts` and `marts` can both exist.

**Cost.** Of two first builds of one model that overlap, one fails.

**Test.** `test_dbt.py#test_a_table_is_found_under_any_database_and_any_case_of_an_unquoted_name`.
