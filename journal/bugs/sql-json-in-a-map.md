# JSON in a map or an array is stored as other text

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** A struct that was inserted into `MAP(VARCHAR, JSON)` or `JSON[1]` was stored as `{'x': y}`, which is no JSON.

**Cause.** `SqlTypes.CAST_OTHERWISE` keeps a declared type only for a plain value or a list, so these are cast straight to
VARCHAR.

**Fix.** The pattern is gone. The comment spells lists and maps at any depth, an array as a list, and a struct as the one word, since its
fields have comments of their own. `DeclaredTypes` hands each part of the comment down to the part of the stored type. Only three fixed words
ever pass from a comment into a query.

**Cost.** None measured. A table does not keep an array's length, as before.

A later lead said that a cast to `JSON[]` quotes otherwise than DuckDB. Six kinds of value, each created, inserted, copied and updated, showed no difference: see `NamesAndNestedTypesIT#aCastToAListOfJsonQuotesAsInDuckDb`.

**Test.** `NamesAndNestedTypesIT#jsonInAMapOrAnArrayIsStoredAsJson`, which also compares deeper shapes with plain DuckDB.
