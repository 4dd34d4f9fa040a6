# The node that revoked a secret serves it once the home shard is out

**Found by** an independent tester (a model), on the [fix for pinned reads](pinned-reads-need-the-home-shard.md), which caused it.

**How it showed.** A credential was revoked through a node, and the tenant sent that node nothing more. A minute later the home shard was paused, and the
secret's storage credentials read rows there. A suspension did the same. With five catalog nodes and two killed, a revoked `write` token renewed, listed and ended a
pin that another credential had taken after the revocation, and the pin's owner got 410. With the home shard up, all of these were refused.

**Cause.** A node that makes a change only distrusts its lease, and keeps no news of the change. `KeyringLease.confirmForPin` forgives a failed read even when its last
reading is distrusted, or when it has had none. So a revocation of any age is also unknown to each other node that the tenant has not used since.

**Fix.** The node keeps the lease of each tenant whose access it has changed, reads the keyring at once, and forgives no failed read until it has a reading from after
the change. Ending a pin always needs a checked caller, since a pin that nobody renews ends by itself.

**Cost.** One read of the home shard after each such change. If that read fails too, the tenant's other pinned reads on that node wait for the shard.
A node that has not heard of the revocation still serves it during an outage: refusing there would break the pin of a query that has just moved to that node.

**Tests.** `KeyringLeaseTest#anOutageGivesNoPinBackToASecretThatThisNodeRevoked`, `TenantRoutesTest#theNodeThatTookASuspensionServesNoPinWithoutTheHomeShard` and
`#aPinIsNotEndedWhileItsCallerCannotBeChecked` all failed before the fix.

The lease's test at first let the home answer after the change, and so raced the new read: either refusal could come. The home now fails before it.
The tester's script for ending a pin now passes. The one for reads gets 503 in every case but that of a node which never heard of the revocation.

**A restart.** An independent tester (a model), on the operator's tools, restarted the node that had taken a revocation, during an outage. It then served that secret's pinned reads again, since the news was in memory only.
Refusing whatever a node has not read since its start would end the pins of every query on a node that restarts. So a node now saves a keyring, without its hashes, whenever it has made or seen a change of it. After a restart that keyring is never trusted, and only stops pinned reads.

It costs one small file for each such tenant, which is written in the background and never removed. A node still forgets a change if it stops before it has read the keyring again and saved it.
`KeyringLeaseTest#aRestartInAnOutageStopsThePinsOfARevokedSecretAndNoOthers` and `KeyringFilesTest` cover it.
In the tester's script on five nodes, the restarted node now refuses the revoked secret and serves the other. That script is what failed before; the two unit tests were written with the fix.

**A refused sign-in.** A sign-in read the keyring by itself, so a node could refuse a revoked secret's sign-in and still serve its pins in an outage. Now the node renews its lease, and saves that keyring,
before it refuses a sign-in or the exchange of a token. That costs a wrong secret a second read, which concurrent ones share. A client id of no tenant saves nothing, so a stranger can cause one file for each real tenant at most.
`TenantRoutesTest#aNodeThatRefusedASecretsSignInServesNoneOfItsPinsInAnOutage` was an expected failure and now passes.
