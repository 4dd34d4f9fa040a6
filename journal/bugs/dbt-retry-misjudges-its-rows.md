# `dbt retry` still misjudges whether rows are there

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model).

**How it showed.** A retry's pre-hook deleted the landed rows, and the model failed. The next retry said that they had landed, and advised excluding the model. That came with `f6fe5f40`. As in 0.4.0, a retry appends twice if `{{ this }}` is only in a comment, or a hook deletes other rows.

**Cause.** `Landings` carries its note on though the count fell. The search for the table's name includes comments, and any fall of the count passes for the removal of the landed rows.

**Left to try.** Forget the note once the count has fallen, and skip comments.
