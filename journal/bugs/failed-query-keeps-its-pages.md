# A failed query kept its pages for a day

**Found by** an independent tester (a model), whose `SELECT *` failed at the limit of 1 GiB and left that much on every node.

**How it showed.** With a limit of 300 MiB, each of three stores grew from 1 to 301 MB and stayed there. A few dozen such mistakes could fill the disks.

**Cause.** Pages were deleted only when the result's lifetime ended, whether or not they were part of a result.

**Fix.** An attempt that fails or is stopped deletes its own pages. That misses a worker that died, so the tidying at a query's end also deletes
every page that is not its result. Tidying alone would miss what a cancelled query stores before its worker hears of the cancel.
A query that finishes at its first attempt costs no extra listing. The same stores were now back at 3 MB after 10 s.

**Test.** `FailedAttemptsTest#aDeadWorkersPagesGoWhenTheQueryEndsAndItsResultStays` and `#aPageStoredAfterACancelledQueryWasTidiedGoesToo`.
