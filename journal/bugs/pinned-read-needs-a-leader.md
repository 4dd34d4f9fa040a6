# A pinned query could not read small posted files while their shard had no leader

**Found by** a review of the promises (by a model). The manual had it as an exception.

**How it showed.** With two of a shard's three replicas dead, the S3 port answered 503 for a pinned file of the write buffer.

**Cause.** Only a leader could say where such a file is.

**Fix.** When no leader answers, the reader asks all replicas, and takes the answer of the one that has applied the most. An attached file never changes and its name has its write's id, so rows of any age that have it are right. If they lack it, the read still gets 503, never 404.

**What remains.** Listings need the leader. A replica may not have applied the last commits before the outage, above all if it has restarted since.

**Cost.** Nothing while the shard serves. In an outage each such read first looks for a leader for three seconds, and may give a file that has just been collected.

**Test.** `ShardOutageIT` asserted the 503 before, and now asserts the read.
