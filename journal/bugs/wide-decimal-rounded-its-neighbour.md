# A decimal of 38 digits rounded its neighbour

**Found by** an independent tester (a model).

**How it showed.** `UPDATE t SET p = CASE WHEN id = 4 THEN round(p::numeric) ELSE p END` dropped every row's cents, and a `DELETE` with `IN` removed rows that did not match.
That form was right in 0.4.0. The same happened there beside a sum or a column of 38 digits, as in `SELECT sum(p) ... UNION ALL SELECT sum(p * 0.075) ...`.

**Cause.** If two decimals need over 38 digits between them, DuckDB's common type keeps the digits before the point, and gives up decimals. Our bare `numeric` had grown to 38 digits, which `round` keeps.

**Fix.** `WideDecimals` looks for such casts in the plan, and adds a zero with enough decimals to each value of the `CASE`, `IN`, `UNION` or the like, in views too. It plans again until none is left, and refuses the statement if one stays.
A rounded bare `numeric` also leaves room for nine decimals now.

**What we rejected.** The plan does not say whether a cast was written, so we plan a copy whose written casts take text. Casts under a `UNION` often have no place in the text, so their group is found by trial.
A plain refusal would have stopped `coalesce(sum(p), 0.000)`, which was right.

**What failed.** Another tester broke our first mend. It paired a `UNION`'s items by their places even behind a `*` or with `BY NAME`, and added its zero to strings, so that `'01'` was stored as `1.0`. It refused most unions of `*`, and took 20 seconds for one of 30 columns.
Such columns are now paired by name, all at once. Strings are left alone, and so is an integer that another item reads by its alias.

**Cost.** A statement that may have wide decimals is planned once more, and one that needs the mend several times more; we did not time it. Its results have more decimals, and a value that then has over 38 digits fails.
Some statements that were right by their data are refused, such as an `UNPIVOT` of three sums with two scales. A plan that has no form in JSON is not checked.

**A later fix.** `DESCRIBE` of a query showed the type before the mend, since a plan does not have a query that is only described. That query is now mended by itself.

**Tests.** `SqlRoundingIT#theMendOfAWideDecimalChangesNoOtherValue`, `CastsAndDecimalsIT#aDecimalOf38DigitsRoundsNoNeighbour`, and `test_a_bare_numeric_works_wherever_it_stands` in `test_postgres.py`.
