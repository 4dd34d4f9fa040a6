# json_serialize_plan bound SQL that the first guard had not seen

**Found by** an independent tester (a model).

**How it showed.** `json_serialize_plan('FROM duckdb_settings()')` bound a forbidden table function. The second layer still refused files, and no rows
of a hidden table were shown to be reachable.

**Cause.** The guard looked only at table functions, and this is a scalar one.

**Fix.** `References` refuses it.

**Cost.** Users have `EXPLAIN` instead.

**Test.** `MendedExpressionsIT#isRefusedWithTheWayRound`.
