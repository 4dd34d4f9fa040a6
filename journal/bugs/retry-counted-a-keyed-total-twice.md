# dbt retry counted a keyed total twice

**Found by** an independent tester (a model).

**How it showed.** A running total's rows landed and its post-hook failed. The retry made 20 of payments of 10 and 5.

**Cause.** The adapter took any model with a key for safe to repeat.

**Fix.** One that reads its own table, other than for a watermark, now needs the user's word.

**Test.** `test_a_retry_never_appends_what_the_failed_run_had_landed` in `test_dbt.py`.
