# Different tags that were set at once conflicted

**Found by** an independent tester (a model).

**How it showed.** With 24 threads setting different tags of one table, 107 of 200 requests got 409, which their keys then kept.

**Cause.** A tag is written by compare and swap of the table's definition, and the eighth lost race was passed on as a conflict.

**Fix.** It is answered with 429, as for views and engines' commits, so clients send it again.

**Cost.** One more read after each lost race.

**Test.** `CommandOutcomesIT#differentTagsThatAreMadeAtOnceAreNoConflict`. A first test, on the gateway in memory, never lost eight races.
