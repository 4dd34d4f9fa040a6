# Results held values of tables outside the reader's grants

**Found by** an independent tester (a model).

**How it showed.** After an admin had read a table of pay, an analyst with a grant on another namespace found 7,900 of its 50,000 tax numbers under
the nulls of its own Arrow pages.

**Cause.** A query process was reused for any credential of its tenant, and DuckDB's export to Arrow does not write the slot of a null.

**Fix.** Processes are kept by tenant and grants (`Audience`). `UnusedSlots` zeroes the slots of nulls at every depth, and the lone offset of an empty
vector. The cache of files at first stayed shared, since a process sees a file only under a pin of its own. But the cache also keeps what a
process said of a file's columns, and a quick answer tells that another has read the file. So it too is kept by audience.

**Cost.** A credential whose set of grants has no idle process takes a spare one or waits for a new one. A column with nulls is walked once more.
Each set of grants fetches and caches a file for itself. None of this was timed.

**Test.** `SqlGuardsIT#credentialsWhoseGrantsDifferShareNoProcess`, `#norDoTheyShareACachedFile` and `#theSlotsOfNullsHoldNothing`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
