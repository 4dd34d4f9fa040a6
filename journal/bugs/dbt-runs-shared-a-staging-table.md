# Overlapping dbt runs took each other's rows

**Found by** an independent tester (a model).

**How it showed.** Two runs of an incremental model both succeeded, with one's rows lost and the other's doubled. After our fix for seeds, two runs of a seed left 118,768 rows for 60,000.

**Cause.** Every run staged its rows in `NAME__dbt_tmp`.

**Fix.** The name holds the run's id. A run drops those of its model that it finds, since nothing else would clear up after a failure.

**Cost.** If it drops that of a run that is still going, that run fails and changes nothing.

**Test.** `test_dbt.py#test_each_run_stages_its_rows_under_a_name_of_its_own_and_clears_earlier_ones` failed before the fix.
