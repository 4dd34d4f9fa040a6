# The mend of wide decimals changes other tables' integers

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model).

**How it showed.** In `SELECT coalesce(r.total, f.total), coalesce(u.total, p.total) // 2`, with sums of decimals in the first pair and integers in the second, `7 // 2` gave 3.5. Release 0.4.0 is right. In a `UNION`, `SELECT *, q || ' pcs'` gave `20.00 pcs`. `sum(price) % 0.025` is a double, as in 0.4.0.

**Cause.** Since `9030d871`, `SharedTypes.spelling` strips qualifiers, so that a `GROUP BY` matches its item. It then takes `a.total` for `b.total`.

**Left to try.** Ignore a qualifier only where the other expression has none, and only within one `SELECT`.
