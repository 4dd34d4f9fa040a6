# `p -> 'plan' || '-yearly'` was NULL

**Found by** an independent tester (a model).

**Cause.** The arrow also makes a lambda, so DuckDB binds it last, and looked up the key `plan-yearly`. We mended that only before comparisons.

**Fix.** `JsonArrows` also puts a plain path in parentheses beside `||`. If the value or the key is computed, the form is refused, since its words do not show where the path begins.

**Cost.** A statement or a stored view that built its key so, as in `p -> 'day_' || n`, now means something else. The changelog has the step for that.
A line of `SqlRoundingIT` had asserted the former meaning, and now has parentheses around its key.

**Test.** `SqlRoundingIT#anArrowBindsBeforeAConcatenation`.
