# `dbt retry` misjudged whether rows were there

**Found by** an independent tester (a model), in [our own earlier fix](dbt-retry-appends-twice.md).

**How it showed.** A retry's pre-hook deleted the landed rows, and the model failed. The next retry said that they had landed, and advised excluding the model. A retry also appended twice if `{{ this }}` was only in a comment, or a hook deleted other rows.

**Cause.** The adapter guessed. It took a mention of the table for proof that the model skips its own rows, and any fall of the count for the removal of the landed ones.
Reading the code showed more holes. The note was written after the write, so a killed dbt left none. A missing note passed for "not landed". A null key or a predicate makes a merge append. The advice, `dbt run --select m+ --exclude m`, lost the run's `--vars`, and built a shared child twice if it was followed for two models.

**Fix.** Both guesses are gone. A run logs a model before its write, and takes that back only if the write surely failed. A retry refuses a logged model before any hook, unless it has batches, or a key with no nulls and no predicates. With no log, every model counts as logged.
The user looks at the table and answers in a variable, and the same retry goes on, with its own selection and `--vars`.

**What we rejected.** Skipping comments, and forgetting the note once the count falls, would have left a model that reads its table for another purpose. Comparing snapshot ids cannot tell a hook's delete from another writer's. `--vars` cannot carry the answer, since a retry's replace the run's.

**Cost.** A model that filters on `{{ this }}`, or clears its rows in a pre-hook, now needs that answer too. A keyed model that adds to its own stored values is still repeated, as the next `dbt run` would repeat it.

**Tests.** `test_a_retry_never_appends_what_the_failed_run_had_landed` and `test_a_retry_repeats_only_the_writes_that_it_knows_to_have_failed` in `test_dbt.py`.

**A hole that another tester (a model) found.** A run failed with nothing written, and the next `dbt run` landed the rows and was killed. That left the first run's results, so `dbt retry` read the first run's log and appended again.
A run now also logs its writes in the log of the results that it finds. We rejected reading every newer log, since a copied folder has new dates on all of them. The test is `test_a_retry_knows_what_a_killed_run_landed_after_the_failed_one`.
