# lag with its own order and IGNORE NULLS read other rows

**Found by** an independent tester (a model).

**How it showed.** `lag(v ORDER BY id IGNORE NULLS) OVER ()` gave later rows' values.

**Cause.** It is a fault of DuckDB's window operator, mended there after 2.0.1.

**Fix.** `RefusedForms` refuses the form for `lag` and `lead`, and says to put the order inside `OVER`. We do not move it ourselves, since the two
differ once the window has a frame.

**Cost.** None.

**Test.** `MendedExpressionsIT#isRefusedWithTheWayRound`.
