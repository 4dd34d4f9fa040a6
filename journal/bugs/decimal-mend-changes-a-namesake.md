# The mend of wide decimals changed other integers

**Found by** an independent tester (a model).

**How it showed.** In `SELECT coalesce(r.total, f.total), coalesce(u.total, p.total) // 2`, with sums of decimals in the first pair and integers in the second, `7 // 2` gave 3.5. Release 0.4.0 is right. In a `UNION`, `SELECT *, q || ' pcs'` gave `20.00 pcs`. `sum(price) % 0.025` was a double, as in 0.4.0.

**Cause.** Since `9030d871`, expressions were compared as text without their qualifiers, so that a `GROUP BY` matched its item. That took `a.total` for `b.total`.
We first guessed that the `UNION` went wrong in `* REPLACE`. That form was right. Where the lost value had no name, or another than the star's column, a trial gave the decimals to an inner query's item, which the other expression read too.

**Fix.** Two expressions are copies only within one `SELECT`, and a qualifier is ignored only where the other has none. Quoted fractions had the same fault, and use the same rule.
A star's column is now tried by name first, and an item from which a part of the `UNION` computes another is never changed: if nothing else helps, the statement is refused. For `%`, both operands get the same decimals where DuckDB would fall back on doubles.

**Test.** `SqlRoundingIT#theMendOfAWideDecimalChangesNoOtherValue`.
