# Under a collation, ALL matched every row

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE v COLLATE de >= ALL (SELECT v FROM t)` emptied the table.

**Cause.** DuckDB takes the greatest sort key of the subquery, and then applies the collation to that key again.

**Fix.** A statement is refused if it or its views have both `COLLATE` outside `ORDER BY`, and `<` or `>` with `ANY` or `ALL`. The message names
`min`, `max` and `EXISTS`.

**Cost.** The syntax tree does not show which values a collation reaches, so some right statements are refused too.

**Test.** `SqlStandardIT#anOrderUnderACollationIsRefusedForAnyAndAll`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
