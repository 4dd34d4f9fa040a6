# A write dropped a struct's misspelt field

**Found by** an independent tester (a model).

**How it showed.** `INSERT` of `{city: 'a', zpi: 1}` stored the city, and NULL for `zip`.

**Cause.** DuckDB casts structs by name, and drops the fields that the target lacks.

**Fix.** `StrayFields` compares the value's type with the column's at every depth, for `INSERT`, `UPDATE` and `MERGE`. It runs in the child, since
only DuckDB knows the type of each value in `VALUES`. An explicit cast still drops fields.

**Cost.** A statement that relied on the dropping needs that cast.

**Test.** `MendedExpressionsIT#aWriteDropsNoFieldOfAStruct`.
