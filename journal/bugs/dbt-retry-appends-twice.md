# `dbt retry` appended a model's rows a second time

**Found by** an independent tester (a model).

**How it showed.** One of 41 models failed under `--fail-fast`. Another, whose `INSERT` had landed, was recorded as failed or skipped, and had its rows twice after `dbt retry`. A failed post-hook does the same.

**Cause.** dbt records every model that is still running as skipped, whatever it goes on to do. At first we only advised a `unique_key` in the manual, which is no fix.

**Fix.** [A later one](dbt-retry-misjudges-its-rows.md) has replaced this. The adapter notes in the `target` directory which run landed each incremental model's rows. A retry of that run, or of its retries, refuses to append them again. Models that are safe to repeat go on: those with a key, batches or a strategy of their own, those that read their own table, and those whose pre-hook removes rows.

The first form looked for the letters `this` in a hook, and for the table's name anywhere in the SQL. Another tester (a model) showed both wrong, with a hook that is a macro and a source whose name begins with the model's. The retry now counts the rows before and after the hooks. It also reads the notes beside the results that `--state` names, which the same tester found missing.

We thought of skipping the append in silence, so that the retry would succeed. But a hook or a person may have removed the rows in between, and they would then be lost. Refusing `--fail-fast` itself would break projects that never retry.

**Cost.** One small file for each incremental model. The refused model's post-hooks are left to its owner. A retry on a machine that has only `run_results.json` cannot know, and nor can one after a hook's own `COMMIT`.

**Test.** `test_dbt.py#test_a_retry_never_appends_what_the_failed_run_had_landed`.
