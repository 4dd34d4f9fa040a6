# A dbt seed dropped its times' offsets, and rounded an edited price

**Found by** an independent tester (a model), with stock dbt on 0.4.0.

**How it showed.** `10:00:00+02:00` was stored as 10:00. After a file's `10.00` was edited to `9.99`, the seed stored 10.

**Cause.** Times always made a `TIMESTAMP`, whose cast ignores an offset. A later load cast its values into the first load's types. By reading, `--full-refresh` also dropped the table before a load that could fail.

**Fix.** Times with offsets make a `TIMESTAMPTZ`. Every load fills a temporary table with the types that the file needs, which then replaces the seed's table in one commit. Counting trailing zeros would have cured only this file, and not a date that gains a time of day.

**Cost.** A seed's rows are written twice, which was not timed. A column's type can change with its file.

**Test.** `test_dbt.py#test_a_seed_keeps_offsets_and_edited_values_and_survives_a_failed_refresh`.
