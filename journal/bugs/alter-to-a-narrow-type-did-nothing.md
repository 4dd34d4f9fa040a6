# `ALTER ... TYPE TINYINT` succeeded and did nothing

**Found by** an independent tester (a model), on the clients.

**How it showed.** Changing an `INTEGER` to `TINYINT`, or a `VARCHAR` to an `ENUM`, succeeded. The column kept its type, and any value outside the new one.

**Cause.** The statement compared the types that a table stores, and a `TINYINT` is stored as an `int`. The same held for `SMALLINT` and the unsigned integers.

**Fix.** A type that is stored as a wider one is refused as the target, as `TIMESTAMP_S` already was.

**Cost.** A column that was created as `TINYINT` is an `INTEGER`, so changing it to `SMALLINT` is refused too. That statement never had an effect.

**Test.** `SqlDialectIT.aColumnIsNotChangedToATypeThatIsStoredAsAWiderOne`. It was not run without the fix.
