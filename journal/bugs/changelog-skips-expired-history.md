# A changelog from a time left out expired history

**Found by** an independent tester (a model), on engines. Spark listed 3 of 8 inserts with no error, but only if a streaming job had once written to the table.

**Cause.** That job's stand-in kept its old timestamp. Iceberg walks back until it meets an older ancestor, met the stand-in, and took the history for whole.

**Fix.** A stand-in has the timestamp of the snapshot above it, so the walk runs off the end and fails. It costs nothing.

**Test.** `ShownHistoryTest#aStandInDoesNotMakeExpiredHistoryLookWhole`.
