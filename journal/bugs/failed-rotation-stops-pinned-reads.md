# A failed rotation stopped all of a tenant's pinned reads on its node

**Found by** a review of the code (by a model), as a lead on [an earlier fix](revoking-node-forgets-in-an-outage.md), which caused it. A test of the gateway confirmed it, and so did an independent tester (a model), on the operator's tools, with five nodes.

**How it showed.** The tenant's home shard was out, and the registry was not. An operator rotated a secret, which failed. The node then refused to renew a pin of any of the
tenant's secrets until the shard was back. A failed revocation of another credential did the same.

**Cause.** A change of unknown outcome counted as news about every secret of the tenant, and only a read of the home shard could lift that.

**Wrong guess.** The first test took out the registry too, and showed nothing: the request then fails before it is a change.

**Fix.** Each change states its `Reach`, the secrets that it ends at once. If it is refused as unavailable, it has ended none. If it fails otherwise, only their pinned reads wait for the shard. A rotation with an overlap reaches
only the secret before the current one, and a resumption reaches none. Ignoring a failed change would have been simpler, but a revocation may have landed though its reply was lost.

**Cost.** A lease keeps the keyring that it read, and not only its serials. After a revocation of unknown outcome, a secret that the node has never seen is still refused, since it may be of that credential.
A change that succeeds still puts every secret in doubt until the next read, because the node's keyring may be too old to say which one it ended.

**Tests.** `TenantRoutesTest#aFailedRotationSparesThePinsOfSecretsThatItCannotHaveEnded` and `#aFailedRevocationStopsOnlyThePinsOfItsOwnCredential` failed before the fix.
`#aFailedChangeThatMayHaveEndedASecretStopsItsPins` guards the other side. They use real sockets and shards in memory. `#aRevocationThatCertainlyChangedNothingStopsNoPin` has a 429.
In the tester's script, the other secret's reads and renewals now go on after the refused revocation, and a secret that was revoked earlier stays refused.
