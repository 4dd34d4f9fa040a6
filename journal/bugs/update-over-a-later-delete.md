# An update landed over a later delete of its rows

**Found by** an independent tester (a model), on the catalog. A review of the code (by a model) found the second case.

**How it showed.** An `overwrite` with `read-snapshot-id` had new rows, and position deletes that named no single data file. It landed
over a later delete of the same rows, which were then back. It also landed over a commit that had taken a delete back.

**Cause.** Both checks ran only for data files that the commit named.

**Fix.** Such a delete file counts as rewriting every file of its partition. Commands that earlier releases logged keep their outcome.

**Cost.** Such an update gets 409 after any delete in its partition, also of other rows. Naming the data file avoids that.

**Tests.** The three in `ConflictsTest` that start with `anUpdateThatNamesNoDataFile`. The two that expect a conflict failed before the fix.
