# A request for a tag landed after its final 404

**Found by** an independent tester (a model).

**How it showed.** A keyed removal got 404 while its table was renamed away. Its first copy, in a paused node, later removed the tag, and the snapshot expired.

**Cause.** Our first fix kept keys for tags, but not the refusal that comes before a table is found.

**Fix.** Tags find their table as posts do, which keeps that refusal.

**Cost.** A keyed request that gets 404 writes one log entry.

**Test.** `HistoryRoutesTest#norDoesItLandAfterACopyFoundNoTable` failed before the fix.
