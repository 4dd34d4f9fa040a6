# A node that a tenant did not use never heard of its revocations (partly open)

**Found by** a review of the known issues (by a model).

**How it showed.** While a tenant's home shard was down, a node served the pinned reads of a secret that had been revoked any time before, if the tenant had not called that node since.

**Cause.** A node learned of a revocation only by reading the keyring, and read it only for the tenant's requests.

**Fix.** The node that changes a tenant's access tells all others, and each reads the keyring and saves it. The message carries no keyring, so its order does not matter.

**Cost.** Each such change costs one read from every node, and every node keeps a small file for each tenant whose access has ever been changed.

**Still open.** A node that is down or cut off at that moment misses the message, and it is not sent again.

**Test.** `HomeOutageIT#soDoesANodeThatTheTenantHadNeverCalled` failed without the fix.
