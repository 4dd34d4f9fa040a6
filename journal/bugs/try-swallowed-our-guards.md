# `try` turned our guards' failures into NULL

**Found by** an independent tester (a model).

**How it showed.** `try(v::DECIMAL(9, 2))` gave NULL for the text `0.05e2`, which is 5.

**Cause.** A guard failed by casting its reason to a boolean, since DuckDB's `error` is volatile. `try` catches a failed cast.

**Fix.** A guard now passes its reason as a time zone, whose failure `try` does not catch, and `GuardFailures` takes the reason out of the message.
Such a text is also mended instead of refused, by moving its leading zeros into its exponent. On 4,000 random texts, the casts agreed with Python's decimals.

**What failed.** The longer macro made six nested casts plan for minutes, because each one repeats its operand. A guard around another cast now goes through a lambda.

**Cost.** A text that is cast to a decimal passes through a list; we did not time that.

**Tests.** `MendedExpressionsIT#isAnsweredRightly`, `#isRefusedWithTheWayRound` and `#nestedCastsDoNotMultiplyTheirGuards`.
