# A planned scan failed on a partition of NaN

**Found by** an independent tester (a model), on the clients.

**How it showed.** With `scan-planning-mode=server`, Spark failed with `Cannot parse default as a double value: "NaN"` on a table that was partitioned by a `double`.

**Cause.** JSON has no number for a NaN or an infinity. Iceberg's library writes them as text, and reads only numbers.

**Fix.** No plan can carry a NaN to that library. So a table that is partitioned by the value of a `float` or `double` is loaded with `scan-planning-mode=client`, as any table is for a writer.

**Cost.** Java readers of such a table read its manifests. A load by a credential that only reads needs the table's layout, which is one more read for each node and definition. Not timed.

**Test.** `FloatPartitionsIT`, with the library that Spark uses. It failed before the fix. Spark itself was not run again.
