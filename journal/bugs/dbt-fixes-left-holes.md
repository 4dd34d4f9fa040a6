# Our first fixes to the dbt adapter left holes

**Found by** an independent tester (a model).

**How it showed.** `dbt retry` still wiped finished batches if `begin` had moved on, and `--full-refresh --sample` kept the old table. A model whose column could not be dropped failed after its rows had landed, and added them at each retry. `--fail-fast` left a model with neither its table nor its view. An unquoted source with capitals had no columns. A hook's `BEGIN READ ONLY` could write.

**Cause.** We had guessed at a retry by comparing the batch with `begin`. Drops of columns had moved after the commit, and could still fail. A cancellation could come between a drop and a rename. Names were looked up only in lower case. The adapter ignored the words after `BEGIN`.

**Fix.** The macro reads dbt's own record of earlier batches. A column that cannot be dropped stays, with a warning. A cancellation waits for the rename; our first form of that deadlocked on dbt's lock of its connections, which the tester's script showed. A name is tried as written first, as SQL does. `READ ONLY` is refused. Once SQL made a credential with grants spell names as they are stored, the adapter also had to write its models' unquoted names in lower case.

**Cost.** The adapter relies on `previous_batch_results`, which dbt does not document. If dbt is killed between the drop and the rename, the next run must build the model again.

**Test.** In `test_dbt.py`, the tests of the retry, the column, the hook and the interrupt failed before the fix. The sample and the source have only the tester's scripts.
