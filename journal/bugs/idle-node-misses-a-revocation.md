# A node that a tenant did not use never heard of its revocations (partly open)

**Found by** a review of the known issues (by a model).

**How it showed.** While a tenant's home shard was down, a node served the pinned reads of a secret that had been revoked any time before, if the tenant had not called that node since.

**Cause.** A node learned of a revocation only by reading the keyring, and read it only for the tenant's requests.

**Fix.** The node that changes a tenant's access tells all others, and each reads the keyring and saves it. The message carries no keyring, so its order does not matter.

**Cost.** Each such change costs one read from every node, and every node keeps a small file for each tenant whose access has ever been changed.

**A second fix.** A node that is down or cut off at that moment misses the message. So a node that cannot read a keyring now asks the others what they have saved, and refuses a secret that any of them knows to have ended. Of their suspensions the latest counts. That costs one call to each node every five seconds for each such tenant, and up to a second for the first read. Resending the message would not do, since it only says to read the home shard.

**Still open.** A node that reaches nobody who has heard cannot know.

**Test.** `HomeOutageIT#soDoesANodeThatTheTenantHadNeverCalled` failed without the fix. `MissedRevocationIT` and `KeyringLeaseTest#itDoesIfAPeerHasHeard` cover the second, and the former failed with it undone.

## Why the rest has no fix

Take a node that reaches a table's shard and its files, but neither the tenant's home nor any node that has heard. It gets the same messages whether or not the secret was revoked on the other side.
So it must either serve both cases, or end every pinned query whenever a home shard is away, which breaks another promise. The only other way is a revocation that waits for every node, and so fails while one is down.

**The token's renewal** makes the same check as a pinned read, and the new token is checked again at each use. So it ends when the pins do. `MissedRevocationIT` now checks that too, and passed unchanged.

**Just after a cut is mended,** an independent tester (a model) once saw a node list a pin's files for a secret that had ended 70 s before. That is the same limit: the node had not yet heard.
For ten seconds after a failed read, pinned reads do not wait for the next, or each would wait for a timeout throughout an outage.
`KeyringLeaseTest#tenSecondsAfterItsLastFailedReadANodeAsksBeforeItServesAPin` checks that bound, which the manual now states.
