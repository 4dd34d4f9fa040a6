# Mends of rare forms broke common ones

**Found by** an independent tester (a model), in our fixes for [quoted fractions](quoted-fraction-took-its-neighbours-type.md), [long inserts](long-insert-was-refused.md) and [rare forms](six-forms-and-rarer-ones-stayed-wrong.md). Only the last row was ever released.

| How it showed | Cause | Fix |
|---|---|---|
| A long `INSERT` gave its rows two values of `now()`, and one with a `UNION` landed rows twice | The port cut statements that would have fitted | It cuts only what was refused for its size, and nothing that reads the clock or has a set operation |
| 5,000 rows with a `bytea` were too large | The guard against hex text repeated each value | A value that is cast needs no guard |
| A quoted fraction failed in a view or in `GROUP BY`, renamed its column, and had another type in `DESCRIBE` | It was unquoted only at its place in the outer plan | It is replaced through the syntax tree, with its copies, and in views and described queries too |
| A comparison with a string of 34 decimals overflowed | The other side got as many | The string keeps one more decimal than the other side |
| JSON that was cast to `TIMESTAMPTZ` could not be compared, and a lambda was taken for a JSON key | Refusals took JSON for text, and any arrow for JSON's | They ask the plan |
| `>= ALL` of integers was refused beside a struct, and `position` took a text for a list | Both looked too far | Both look only at their own operands |
| `Decimal('0.01')` became the text `.01` | Its type had no digit before the point | It has one |

**Still open.** A result's type follows whether a string has a fraction, which can fail a prepared statement. Undoing that would round such strings in silence again, which is worse.
Text that is no constant is still rounded to the number that it is compared with, and so is the default of `lag`. We tried no fix: the plan does not show which strings reach such a cast.

**Cost.** A long `INSERT` is first tried whole.

**Tests.** New cases in `CastsAndDecimalsIT`, and `test_a_long_insert_is_one_statement_or_is_refused` and `test_a_parameter_keeps_its_text` in `test_postgres.py`. We did not run them before the fixes; the tester's script failed on the same forms, and passes on them now.
