# The operator's audit log could lack a rebuild

**Found by** `RebuildIT`, once, at a load average of 250.

**How it showed.** The cluster was well again after a rebuild, and the operator's log had no entry for it.

**Cause.** The log is in shard 1, which a rebuild may have to bring back. The node tried to add the entry just once, as soon as the request ended, when the shard need not have a leader yet.
It did not try at all if the request failed or its outcome was unknown. That run's logs are gone, so we have this from the code.

**Fix.** The node keeps such entries in memory, and tries again every second.

**Cost.** An entry can appear twice if the shard's reply is lost. A node that restarts first still has the request only in its own log.

**Test.** `AuditLogTest#whatAnOperatorDidWhileTheLogWasDownIsRecordedOnceItIsBack`, which failed before the fix.
