# A collation inside a struct is dropped in silence

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** `CREATE TABLE c AS SELECT {f: 'a' COLLATE NOCASE} AS s` succeeded, and `s.f = 'A'` then matched nothing.

**Cause.** `CreateTable.COLLATED` looks only at columns that are themselves VARCHAR.

**Fix.** DuckDB keeps a collation at any depth of a struct, list or map, but a table's definition shows it only for a plain column. So the
check now selects each string of each column's type as a column of its own. The statement is refused, as it is for a plain column.

**Cost.** The check's query is longer for nested columns, and is skipped for a table with no string.

**Test.** `NamesAndNestedTypesIT#aCollationInAStructIsNotDroppedInSilence`, for five shapes.
