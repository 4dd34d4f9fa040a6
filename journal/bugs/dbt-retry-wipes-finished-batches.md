# `dbt retry` wiped the batches that a full refresh had finished

**Found by** an independent tester (a model), with stock dbt on 0.4.0.

**How it showed.** One batch of four failed in `dbt run --full-refresh`. The retry succeeded, and the table had only the retried batch.

**Cause.** A retry keeps `--full-refresh`, and dbt takes the first batch that it runs for the model's first. The adapter replaced the table for it.

**Fix.** Only the batch that holds the run's start, which is `--event-time-start` or the model's `begin`, replaces the table. We thought of refusing such a retry, but the batch's own time gives the right answer with no need to know of retries.

**Cost.** None.

**Test.** `test_dbt.py#test_a_retry_of_a_full_refresh_keeps_the_batches_that_had_finished`.
