# dbt moved an offset without loading the rows

**Found by** an independent tester (a model).

**How it showed.** A pre-hook that deleted changed rows by `new_rows()` committed first, and the model then loaded nothing. `dbt run --empty` of a join with a hand-written `consumed()` lost two events of three.

**Cause.** Each of those is a sound statement to the server. The adapter looked only at the model's own SQL, and only its macro knew of `--empty`.

**Fix.** The adapter refuses a hook that writes its model's table with `consumed()`. Under `--empty` and `--sample` it puts NULL in place of every such call.

**Test.** `test_only_a_real_run_of_the_model_itself_moves_its_offset` in `test_dbt.py`.
