# The guards against DuckDB's faults refused sound SQL

**Found by** independent testers (models), who compared this round's fixes with 0.4.0.

**How it showed,** with **the cause** and **the fix** of each:

| statement | cause | fix |
|---|---|---|
| an `ASOF JOIN` to a series up to `current_date` was refused, and a lateral one by a bare name was not | the syntax tree does not say whose a name is | `TypedForms` looks whether the plan has lost the join |
| `ROLLUP (k, s.k)` was refused | any qualifier was taken for a table | it must be a table of the `FROM` clause |
| a repeated group before `ORDER BY` was refused | only a bracket or a comma could end a copy | so can a clause |
| `approx_quantile(x, q ORDER BY a, b)` failed | the order's commas were counted as arguments | the count ends at `ORDER` |
| columns with `OVER w`, with `ANY`, or of a `PIVOT` were renamed | the name was printed from the item's text alone | it is printed from the tree |

**Cost.** A statement with an `ASOF JOIN`, `least` or `greatest` is bound once more. If its plan has no form in JSON, a lateral `ASOF JOIN` is not noticed.

**Test.** `MendedExpressionsIT`, in which eight cases failed before.
