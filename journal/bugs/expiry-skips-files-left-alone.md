# Rows did not expire in files that a merge had left alone

**Found by** an independent tester (a model), who also suspected Avro.

**How it showed.** Rows of 100 days ago stayed in the 20 files that had INT96, nanoseconds or an extra column, under a limit of 30 days.

**Cause.** Expiry shared the merges' list of rejects, which means "cannot be copied" and not "cannot be read". Avro and ORC files are on it too.

**Fix.** Expiry has a list of its own, which costs up to as much memory again.

**Test.** `RowExpiryTest#rowsAlsoGoFromFilesThatAMergeHasLeftAlone`, for all three formats.
