# A cast to a bare numeric kept three decimals

**Found by** an independent tester (a model).

**How it showed.** On the PostgreSQL port, `round(x::numeric, 2)` gave 1.24 for 1.2349, and `CREATE TABLE AS` stored 1.235.
After constants had been mended, `bytes > %s::numeric` failed for a third and a number of 11 digits.

**Cause.** DuckDB's `numeric` is `DECIMAL(18, 3)`, and it compares two decimals in one type of at most 38 digits.

**Fix.** [A later rule](bare-numeric-depended-on-its-surroundings.md) has replaced the nine decimals. The port marks such a cast as `pg_catalog.numeric`. `Numerics` gives it nine decimals, and fails the statement for a value that has more, unless `round` or `trunc` is about to drop them.
A number that is too large to be compared with a long fraction is compared as a double.

**What failed.** A macro with one overload for each type would have kept an integer's and a decimal's own scale, but DuckDB cannot choose an overload for an alias or an `unnest`.
We did not leave doubles as they are, because people cast them to get exact sums.
Our first fix gave 18 decimals and cut every double to 15 digits. Another tester showed that two such columns overflow at a product of 100, and that a large average lost its cents.

**Cost.** Results show nine decimals. A value that is no integer goes through its text, and a filter on the cast skips no files; we timed neither.
A value such as a third is refused outside `round`. A view that was made earlier keeps three decimals until it is made again.

**Tests.** `test_an_expression_keeps_its_digits_as_a_numeric` and `test_a_long_numeric_can_be_compared_with_a_large_number` in `test_postgres.py`. Both failed before.
