# A replacement whose query failed makes a later one get a needless 409 (no fix)

**Found by** an independent tester (a model), on the fixes. It is a small regression of `9dc1cd7d`, seen in one run.

**How it showed.** In one Spark session with no other writer, a `CREATE OR REPLACE ... AS SELECT` failed in its query, and two more succeeded. `CREATE OR REPLACE TABLE t (id int)` was then refused, as if rows had overtaken it. Running it again worked, and nothing was lost.

**Cause.** The server never hears that the first replacement was abandoned. `ReplacementCookie` keeps its load in a slot that later successes no longer end.

**Why the change stays.** Ending that slot on a success is what let a third replacement discard rows, and a loud refusal is the lesser harm. An abandoned replacement and a stalled one send the same requests, so this refusal is now the documented rule, and lasts as long as the client. `EmptyReplacementIT#needsAnEmptyTableIfItsClientAbandonedOneBeforeThoseRowsCame` shows it, and the way out.
