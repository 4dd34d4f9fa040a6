# Listing the head's files got 410 on a busy table

**Found by** an independent tester (a model), on the core.

**How it showed.** With three writers and one snapshot kept, 61 of 97 requests for `GET T/files` got "snapshot has expired", though they named none.

**Cause.** After it had read the page, the gateway read that snapshot's row again, to look for a replacement that 0.1.0 had made. By then the row had expired.

**Fix.** A snapshot that was the head a moment ago cannot have such a replacement after it, so that check is skipped. If the table's columns change during the request and the snapshot expires, the listing starts again.
A scan plan that names no snapshot had the same fault, between reading the head and holding it, and now does both in one call.
Statistics are one read, and SQL pins the head in one command.

**Cost.** None.

**Tests.** `ShortHistoryTest#theHeadIsReadThoughACommitFollowsEveryCallToItsShard` and `#aScanOfTheHeadIsPlannedThoughACommitFollowsEveryCallToItsShard` failed before the fix.
