# ALTER COLUMN declared a type that old values did not fit

**Found by** an independent tester (a model), by reading the code.

**How it showed.** `ALTER COLUMN ... TYPE TIMESTAMP_S` succeeded and left old fractions of a second, which DuckDB rounds. `TYPE JSON` took a column with any text.

**Cause.** These types are stored as `timestamp` and `string`, so Iceberg's check saw no change of type.

**Fix.** As for other types, only a change that keeps every value is taken. The refusal points to `CREATE OR REPLACE TABLE` with a cast.

**Cost.** The change is refused even where every old value would fit.

**Test.** `SqlDialectIT#aColumnIsNotDeclaredAsATypeThatItsOldValuesMayNotFit`, which failed before the fix.
