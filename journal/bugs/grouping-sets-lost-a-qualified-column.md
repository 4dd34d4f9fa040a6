# GROUPING SETS lost a column that was written with and without its table

**Found by** an independent tester (a model).

**How it showed.** `GROUPING SETS ((s.country, city), (country))` gave NULL for the country of each city.

**Cause.** DuckDB takes two spellings of one group for two groups. Our refusal compared syntax trees exactly.

**Fix.** `Groups` compares them without letter case, and takes two names for one if either ends the other. It also refuses `#1` beside a name, and a
position behind a star beside anything but positions. Making the spellings equal would need to know which table a bare name belongs to, which the tree
does not say.

**Cost.** A column `x` beside a struct's field `s.x` is refused too, until the column is written with its table.

**Test.** `MendedExpressionsIT#isRefusedWithTheWayRound`.
