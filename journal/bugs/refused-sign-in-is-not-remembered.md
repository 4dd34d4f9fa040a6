# A node that had refused a secret's sign-in served its pinned reads in an outage

**Found by** an independent tester (a model), on the fixes to the core.

**How it showed.** A secret was revoked through one node. Another, which had not served that tenant, answered its sign-in with 401. When the tenant's home shard then lost its majority,
that node served the secret's earlier storage credentials. The manual said that a node keeps each change that it has refused a request for.

**Cause.** Signing in reads the keyring by itself, and does not pass it to the node's lease. A sign-in also cannot tell a revoked secret from a wrong one.

**State.** Open, as one case of [a node that has not heard of a revocation](restart-forgets-a-refused-key.md). The manual now says which refusals are kept, which is no fix.
I weighed keeping the keyring at each refused sign-in, and did not build it: a caller with no credentials could then make a node write files, and a node that had seen no request would still serve.
A second look found a further danger. A client id names its home shard, and nobody has checked that claim when a sign-in is refused, so a lease made from it could shut the real tenant out of that node.

**Test.** `KeyringLeaseTest#aNodeThatNeverHeardOfARevocationStopsItsPinsInAnOutage` is the expected failure for the whole kind. `TenantRoutesTest#aNodeThatRefusedASecretsSignInServesNoneOfItsPinsInAnOutage` is the one for the sign-in.
