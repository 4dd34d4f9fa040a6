# A pinned query could not read while its tenant's home shard had no leader

**Found by** a review of the manual (by a model), against the promise that a pinned query can read its files until it ends.

**How it showed.** After 35 to 50 s without the home shard, a node refused the tenant's requests, and the S3 port answered 503. Renewals were refused too, so the pin could lapse.

**Cause.** A node trusts a tenant's credentials only for a lease, so that [a revocation](../design/revocation.md) holds within a minute.

**Wrong guess.** We first left it open, because a node cannot tell a shard without a leader from one that it is cut off from, and that has just revoked the secret. But the node need not
tell. A read needs a majority of the store, and a renewal needs the table's shard, so a node that is really cut off serves neither.

**Fix.** When the keyring cannot be read, reads of an object and the routes of an existing pin go by what the node last heard. After one failed read they do not wait for the
next, which runs in the background. This covers all storage credentials, since an engine's come with a hold. Everything else is still refused.

**Cost.** A revoked secret can go on reading the tables that it has credentials or pins for, on a node that has not heard of the revocation, and that reaches the store but not the home
shard. A node that restarts has heard nothing. A node that is cut off finishes a download that it has begun. An access token still cannot be replaced during the outage, so
renewals end with its hour; SQL's workers sign their own.

**Tests.** `HomeOutageIT` pauses the only catalog node and reads a pinned file. `KeyringLeaseTest#aPinnedQueryKeepsItsAccessWhileTheHomeShardHasNoLeader` and
`#anOutageGivesNoPinBackToATenantThatWasSuspended` cover the lease, and `TenantRoutesTest#onlyAPinsRoutesServeWhileTheHomeShardIsOutOfReach` the routes.
`TenantRoutesTest#aTokenIsReplacedWhileTheHomeShardIsOutOfReach` is expected to fail: a token that renews itself unchecked would never end, so no fix was tried.
`AccessIT#aNodeThatIsCutOffStopsHonouringWhatWasRevokedBehindItsBack` is unchanged.

**A second look at the token** found no safe change. A token's hour is the only bound on a revoked secret at a node that cannot hear of the revocation. Exchanging it unchecked, or taking an expired
one on a pin's routes, would lift that bound for every token that ever leaked. Signing in with the secret needs its hash, which a node that has restarted lacks. A credential that renews one pin alone, until
that pin's last hour, would be safe, but is a new part of the API that clients must learn. Until then, a lease as long as the query needs no renewal, and its storage credentials last as long.
