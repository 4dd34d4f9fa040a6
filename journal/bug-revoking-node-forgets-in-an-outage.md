# The node that revoked a secret serves it once the home shard is out (open)

**Found by** an independent tester (a model), on the [fix for pinned reads](bug-pinned-reads-need-the-home-shard.md), which caused it.

**How it shows.** A credential was revoked through a node, and the tenant sent that node nothing more. A minute later the home shard was paused, and the
secret's storage credentials read rows there. A suspension did the same. With five catalog nodes and two killed, a revoked `write` token renewed, listed and ended a
pin that another credential had taken after the revocation, and the pin's owner got 410. With the home shard up, all of these were refused.

**Cause.** A node that makes a change only distrusts its lease, and keeps no news of the change. `KeyringLease.confirmForPin` forgives a failed read even when its last
reading is distrusted, or when it has had none. So a revocation of any age is also unknown to each other node that the tenant has not used since.

**Fix.** None has been tried. The node could read the keyring after a change, and refuse pinned reads until it has. Ending a pin need not outlast the home shard at all.

**Test.** `KeyringLeaseTest#anOutageGivesNoPinBackToASecretThatThisNodeRevoked` is expected to fail. It covers the lease, and starts no cluster.
