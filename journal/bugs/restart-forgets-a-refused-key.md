# A restarted node served a key that it had refused

**Found by** `./tallyhouse torture --all --seconds 3600 --seed 107` on `9c81a13a`. An independent tester (a model), on the operator's tools, found the gap in a first reading too.

**How it showed.** At 497 s, node3 answered 404 to the storage credentials of two secrets that had been revoked over two minutes earlier. It had refused one of them with 403 half a minute before.
The checker was right: only those who may read an object are told that it does not exist.

**Cause.** Node3 had just restarted on an old disk, and a rolling partition kept it from the tenant's home shard. [Pinned reads](pinned-reads-need-the-home-shard.md) then go by what the node last heard,
and that build kept nothing through a restart. Both reads ended as the partition did.

A [later change](revoking-node-forgets-in-an-outage.md) saves a keyring when a node sees it change, which should cover that run, since the old disk was from after both revocations. Reading it showed two gaps.
A node saved nothing if its first reading already lacked the secret, though it refused that secret. Nor did it notice a secret that was made and revoked between two readings.

**Fix.** A node also saves the reading that a refusal rests on, and a new last serial counts as a change.

**Cost.** At most one comparison for each reading that refuses somebody, and a small file for that tenant.

**What is left.** A node that has never heard of the revocation, as on an empty disk, still serves that secret's pinned reads while it cannot reach the home shard. Refusing would end every pinned query there.
The checker is unchanged and makes no such exception, so torture can still report it.
`KeyringLeaseTest#aNodeThatNeverHeardOfARevocationStopsItsPinsInAnOutage` is its expected failure.

**Tests.** `KeyringLeaseTest#aSecretThatWasRefusedOnAFirstReadingStaysRefusedAfterARestart`, `#soDoesATenantThatWasSuspended` and `#aSecretThatCameAndWentBetweenTwoReadingsIsRememberedAsEnded` failed before the fix.
`HomeOutageIT#aNodeThatHasRefusedARevokedKeyRefusesItAfterARestartWithoutTheHomeShard` runs the first on real nodes, and fails without the fix. Its first draft passed without the fix, because the node had seen the secret before it was revoked.
In the tester's script on five nodes, the restarted node now refuses every read.
