# A node that a tenant did not use never heard of its revocations (partly open)

**Found by** a review of the known issues (by a model).

**How it showed.** While a tenant's home shard was down, a node served the pinned reads of a secret that had been revoked any time before, if the tenant had not called that node since.

**Cause.** A node learned of a revocation only by reading the keyring, and read it only for the tenant's requests.

**Fix.** The node that changes a tenant's access tells all others, and each reads the keyring and saves it. The message carries no keyring, so its order does not matter.

**Cost.** Each such change costs one read from every node, and every node keeps a small file for each tenant whose access has ever been changed.

**A second fix.** A node that is down or cut off at that moment misses the message. So a node that cannot read a keyring now asks the others what they have saved, and refuses a secret that any of them knows to have ended. Of their suspensions the latest counts. That costs one call to each node every five seconds for each such tenant, and up to a second for the first read. Resending the message would not do, since it only says to read the home shard.

**Still open.** A node that reaches nobody who has heard cannot know.

**Test.** `HomeOutageIT#soDoesANodeThatTheTenantHadNeverCalled` failed without the fix. `MissedRevocationIT` and `KeyringLeaseTest#itDoesIfAPeerHasHeard` cover the second, and the former failed with it undone.
