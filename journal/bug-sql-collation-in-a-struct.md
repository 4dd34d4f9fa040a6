# A collation inside a struct is dropped in silence

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** `CREATE TABLE c AS SELECT {f: 'a' COLLATE NOCASE} AS s` succeeded, and `s.f = 'A'` then matched nothing.

**Cause.** `CreateTable.COLLATED` looks only at columns that are themselves VARCHAR.

**Still open.** No fix was tried, for lack of time. The statement should be refused, as it is for a plain column.

**Test.** `SqlCornersIT#aCollationInAStructIsNotDroppedInSilence`, which is expected to fail.
