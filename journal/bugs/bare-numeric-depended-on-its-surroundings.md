# A bare numeric depended on the expression around it

**Found by** two independent testers (models), in [our own earlier fixes](bare-numeric-keeps-three-decimals.md).

**How it showed.** On the PostgreSQL port, `avg(x)::numeric` and `ln(10)::numeric` failed, as did such a cast in a `PIVOT`, or both in `GROUP BY` and inside `round`. Products overflowed at a few hundred. Release 0.4.0 answered all of these.

**Cause.** Each cast got its scale and its guard from the calls around it, so two equal casts were respelled differently. The syntax tree cannot tell a double from a decimal, nor see a product through a view.

**Fix.** Every cast becomes the same macro call. The value decides whether it may be rounded: a computed double may, and anything exact fails instead.
All casts of a statement share one scale. `NumericScale` tries 18, 13, nine and six in DuckDB's own plan, and takes the first that leaves every product room. [A later fix](bare-numeric-refused-what-was-to-be-rounded.md) dropped the 13.

**What we rejected.** Keeping each value's own scale looks right, but DuckDB rounds where two wide decimals meet: `coalesce(NULL::DECIMAL(38, 0), 0.5)` is 1.
No fixed scale has both the 14 decimals of `ln(10)` and room for three factors. Leaving doubles as they are makes sums inexact.

**Cost.** A statement that has such a cast and a product is planned up to five more times. A product of two casts overflows at 10^12, as in 0.4.0; with nine decimals it reached 10^20, but a rate's tenth decimal is worth a cent of a large amount.
Three forms that 0.4.0 answered now fail: a computed double among four factors or beside a constant of 28 decimals, which it rounded to three decimals, and a cast times integers that reaches 10^20.

**Tests.** `test_a_bare_numeric_works_wherever_it_stands` and `test_a_bare_numeric_never_rounds_an_exact_value` in `test_postgres.py`.
We also sent 270 generated statements to 0.4.0, this build and PostgreSQL 15. In 259 we agreed with PostgreSQL, and in five with 0.4.0. Two differed after the 15th digit, and four were the first two failures above.
The testers' own statements, about 300, showed the third.
