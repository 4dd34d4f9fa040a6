# Throttling passed for a lost file, and failed backups

**Found by** two independent testers (models).

**How it showed.** With one prefix throttled for 25 s, `backup` and `check` named a sound file as lost. Four seconds of `SlowDown` from a backup's own place failed the command.

**Cause.** [A copy counted as damaged](unreadable-object-stops-backups.md) once it had failed for five seconds while another could be read. Requests to the place were repeated only after a timeout, and otherwise had the SDK's few quick tries.

**Fix.** A 429 or 503 counts as damage only after checks of that copy have failed for three minutes. MinIO's own code for unreadable data, `SlowDownRead`, and any other error still count at once. Requests to a place are repeated with growing pauses, for five minutes in the command and 30 s on a node.

**Cost.** A server that reports damage as plain `SlowDown` holds a backup up for three minutes. A prefix that is throttled without a break for longer still has its files named.

**Tests.** `BucketTest#aThrottledCopyCountsAsDamagedOnlyAfterALongTime` and `BucketStorageTest#anUploadOutlastsMoreThrottlingThanTheSdkWaitsFor`.
`BucketTest#aCopyThatTheServerCannotReadIsToldFromAnOutage` used `SlowDown` to stand for damage, which was the bug. It now uses `InternalError`, with the same assertions.
