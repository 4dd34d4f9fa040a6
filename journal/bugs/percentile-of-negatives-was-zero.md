# A high percentile of negative values was zero

**Found by** an independent tester (a model).

**How it showed.** `approx_quantile(dbm, 0.99)` over values from -89 to -50 gave 2.2e-308. Dates before 1970 gave 1970.

**Cause.** DuckDB's digest starts its maximum at the least positive double.

**Fix.** `FaultyCalls` caps the result by `max` over the same rows. A macro was tried first, but a macro takes no `FILTER` or `DISTINCT`. In a
`PIVOT`, which allows only one aggregate, the quantile is exact. A call whose argument draws random numbers is left alone.

**Cost.** The argument is computed twice. This was not timed.

**Test.** `MendedExpressionsIT#isAnsweredRightly`.
