# Nothing found the files that earlier releases had described wrongly

**Found by** an earlier review.

**How it showed.** Readers missed rows of such files, and users had to guess which tables to rewrite.

**Cause.** `check` read no rows.

**Fix.** `check --rows` reads each current Parquet data file in a reader process, and holds its rows against its partition, its entry's statistics and its footer. It also names clashing partition field ids. It mends nothing, and does not read Avro or ORC files or earlier snapshots.

**What it costs.** It reads all current data, one file at a time, so it is not the default. That was not timed.

**Test.** `RowAuditTest`.
