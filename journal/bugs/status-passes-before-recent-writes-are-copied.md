# `status` exited with 0 while a partner lacked recent writes

**Found by** an earlier review, by reading.

**How it showed.** It never showed on a cluster.

**Cause.** Partners confirm every write a little late, so `status` ignored the last 15 seconds.

**Fix.** It asks again until every write from before it began is confirmed, or until one is overdue.

**What it costs.** Just after writes, `status` takes a few seconds longer.

**Test.** `StatusReportTest#theVerdictWaitsForRecentWritesToBeConfirmed`.
