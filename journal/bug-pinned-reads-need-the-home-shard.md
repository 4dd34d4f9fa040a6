# A pinned query cannot read while its tenant's home shard has no leader (open)

**Found by** a review of the manual (by a model), against the promise that a pinned query can read its files until it ends.

**How it shows.** After 35 to 50 s without the home shard, a node refuses the tenant's requests, and the S3 port answers 503. The pin still holds the files, and reads work again once the shard has a leader.

**Cause.** A node trusts a tenant's credentials only for a lease, so that [a revocation](revocation.md) holds within a minute.

**Why it is not fixed.** A node cannot tell a shard without a leader from one that it is cut off from, and that has just revoked the secret. It must either serve a revoked secret or delay a
pinned read. The delay can be waited out, and rows that a revoked secret has read cannot be taken back. `access.lease-seconds` moves both limits together.

**Test.** `KeyringLeaseTest#aPinnedQueryKeepsItsAccessWhileTheHomeShardHasNoLeader` is expected to fail. It asks the lease what the S3 port asks, and runs no query. The test
`aNodeThatIsCutOffStopsWithinAMinuteThoughAClockGoesBackOrSleeps` demands the opposite of the same inputs, which is the conflict.
