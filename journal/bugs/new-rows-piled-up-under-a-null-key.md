# A model of new rows piled up rows under a null key

**Found by** an independent tester (a model).

**How it showed.** A running total of 4 visits with no campaign became rows of 1, 2, 4 and 8.

**Cause.** The strategy matched keys with `=`.

**Fix.** It uses `IS NOT DISTINCT FROM`.

**Test.** `test_only_a_real_run_of_the_model_itself_moves_its_offset` in `test_dbt.py`.
