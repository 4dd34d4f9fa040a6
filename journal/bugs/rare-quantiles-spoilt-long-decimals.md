# Two rare quantiles spoilt long decimals

**Found by** a developer (a model), who [listed them](eleven-forms-stayed-wrong.md) as unguarded.

**How it showed.** `list_aggregate(l, 'median')` gave 1234567890123456.80 for .78, and `mad` of four such decimals gave 0.10 for 0.025.

**Cause.** DuckDB computes them in doubles. Our guard knew `median` by its name, and looked only at the result, which for `mad` is small.

**Fix.** `FaultyCalls` guards the first too, and the values of `mad`.

**The rest of that list.** `count(t.*)` no longer takes a bare name for a column of `t`, and compared arithmetic of `UHUGEINT` is refused by the plan (`FaultyOperatorsIT#twoRareFormsAreRefusedHoweverTheyAreSpelled`).
A long fraction in JSON stays open. DuckDB's parser of JSON makes a double of it before any path is followed, also for `->>`. A guard would have to search each document for long fractions, and would refuse the 17 digits that programs print for doubles.

**Cost.** Each value of `mad` passes one more macro.

**Test.** `FaultyOperatorsIT#noRareFormOfAQuantileSpoilsLongDecimals`.
