# JSON in a map or an array is stored as other text

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** A struct that was inserted into `MAP(VARCHAR, JSON)` or `JSON[1]` was stored as `{'x': y}`, which is no JSON.

**Cause.** `SqlTypes.CAST_OTHERWISE` keeps a declared type only for a plain value or a list, so these are cast straight to
VARCHAR.

**Still open.** No fix was tried, for lack of time. A wider pattern must stay strict, because the comment that it matches becomes
part of a query. `to_json` around the value avoids the bug.

**Test.** `SqlCornersIT#jsonInAMapOrAnArrayIsStoredAsJson`, which is expected to fail.
