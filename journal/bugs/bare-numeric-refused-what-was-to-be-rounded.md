# A bare numeric refused what was about to be rounded

**Found by** an independent tester (a model), in [our own earlier fix](bare-numeric-depended-on-its-surroundings.md). Release 0.4.0 had none of these faults.

| How it showed | Cause | Fix |
|---|---|---|
| `round((a::numeric * 1.0825)::numeric, 2)` failed | The cast did not know of the `round` | If every cast of a value is rounded at once, it drops the surplus decimals in a way that no rounding can tell |
| A sum of small products overflowed at 10^12 | Each factor had 13 decimals | Each has nine |
| `(x / 7)::numeric` did not equal the column that was made from it | The column has nine decimals, and the cast had 18 | A statement that reads such a column rounds computed doubles to nine |
| The parameter `2.4` in `id = (SELECT $1)` matched 2 | A subquery's list counted as returned, so the parameter stayed text | Only the statement's own lists count |
| `try(s::decimal(12, 2))` took over 15 seconds for two million rows | `try` reruns a failed batch row by row, probably paying for a lambda each time | Only text that may have an exponent reaches the lambda |

**What we rejected.** We weighed going back to one fixed type. With three decimals, `avg(x)::numeric` is either wrong or refused. With nine, four factors overflow at 100, which 0.4.0 answered.

**Cost.** In a product of two casts, a computed double keeps nine decimals in place of 13, and an exact value with more fails. The `try` took 3.6 seconds on a crowded machine; the tester measured 0.4 on 0.4.0.
A recursive query that casts a growing product at each step still fails once it has over 18 decimals.

**Tests.** New cases in `test_a_bare_numeric_works_wherever_it_stands` and `test_a_later_cast_leaves_a_parameters_text_as_it_was_sent`, and `test_an_expression_keeps_its_digits_as_a_numeric` has its product of 10^16 back. No test times the `try`.
The tester's 13 cases failed before and pass now. We also compared the testers' 450 statements with 0.4.0.
