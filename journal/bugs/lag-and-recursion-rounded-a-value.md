# `lag` rounded its default, and a recursive query its later rows

**Found by** an independent tester (a model).

**How it showed.** `lag(1, 1, 0.5)` gave 1. A recursive query that began with 1 and multiplied by 1.5 gave whole numbers.

**Cause.** DuckDB casts the default to the first argument's type, and the recursive part to the first part's. `list_resize` does the same to its filler.

**Fix.** The [probe](text-rounded-to-the-number-beside-it.md) tells both types. The first argument of `lag`, `lead` or `list_resize` then gets a type that holds both. A recursive product has no such type, so a value that would be rounded fails the statement.
So does a time that would be cut to a date, while the usual calendar of `day + INTERVAL 1 DAY` passes.

**What failed.** The first attempt guarded each item of the recursive part, which has no place in the text under `DISTINCT`, `GROUP BY` or `*`. The guards now stand in a `SELECT` around the whole part.

**Cost.** A recursive query that relied on the rounding needs `round` or a cast. One whose list or struct would lose decimals is refused by its types alone.

**Tests.** `SqlRoundingIT#aDefaultOfLagKeepsItsDecimals` and `SqlRoundingIT#aRecursiveQueryRoundsOnlyIfAsked`.
