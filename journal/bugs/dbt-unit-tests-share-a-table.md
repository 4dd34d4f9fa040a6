# dbt's unit tests shared a table

**Found by** an independent tester (a model).

**How it showed.** Of four sound tests called `happy_path`, two or three failed in each run with four threads.

**Cause.** The table that stands in for a temporary one was named after the test and the run, and a test's name is unique only within its model.

**Fix.** The name also has a hash of the test's unique id.

**Cost.** None.

**Test.** `test_dbt.py#test_unit_tests_of_different_models_can_share_a_name`.
