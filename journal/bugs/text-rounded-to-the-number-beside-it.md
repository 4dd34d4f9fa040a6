# A text was rounded to the number that it was compared with

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE n = v` took a row in which `n` was 2 and `v` was `'1.6'`.

**Cause.** DuckDB casts the text to the number's type, and that cast rounds. It refuses such a comparison with `IN` over a subquery or a list value.

**Fix.** `RoundingCasts` finds those casts in the plan. `ExactOperands` reads the text with one more decimal, which is not zero if any was lost. Where that cannot be done, a text that would be rounded fails the statement: beside 38 digits, as the operand of a `CASE`, and first in `nullif`.

**What failed.** The casts of `USING`, `NATURAL JOIN` and `COLUMNS` have no place in the text. A first draft refused such casts, which also stopped whole numbers, so we took that out. They still round. We did not try to respell such a join.

**Cost.** A statement that compares a column with anything but a string is planned once more, and one that needs the mend two or more times. We did not time it. A plan that has no form in JSON is not checked.

**Test.** `SqlRareFaultsIT#aTextIsNotRoundedToTheNumberThatItIsComparedWith`.
