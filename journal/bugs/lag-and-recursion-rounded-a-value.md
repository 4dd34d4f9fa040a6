# `lag` rounded its default, and a recursive query its later rows

**Found by** an independent tester (a model).

**How it showed.** `lag(1, 1, 0.5)` gave 1. A recursive query that began with 1 and multiplied by 1.5 gave whole numbers.

**Cause.** DuckDB casts the default to the first argument's type, and the recursive part to the first part's.

**Fix.** Where `RoundingCasts` finds such a cast, the first argument of `lag` or `lead` gets a type that holds both. A recursive product has no such type, so a value that would be rounded fails the statement.

**What is left.** The cast has no place in the text if the recursive part has `DISTINCT`, `GROUP BY` or `*`, and we do not look into lists or structs. Those can still round.

**Cost.** Such statements are planned at least once more. A recursive query that relied on the rounding needs `round` or a cast.

**Tests.** `SqlRareFaultsIT#aDefaultOfLagKeepsItsDecimals` and `SqlRareFaultsIT#aRecursiveQueryRoundsOnlyIfAsked`.
