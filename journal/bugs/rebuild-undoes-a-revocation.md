# A rebuild brought a revoked secret back

**Found by** a review of the promises (by a model).

**How it showed.** A credential is revoked, the disk goes back to an earlier copy, and the operator rebuilds. The secret signs in again.

**Cause.** The revocation is among the writes that the rebuild gives up, and the shard serves at once.

**Fix.** The entry that rebuilds a shard also suspends every tenant whose home it is, so there is no moment at which the secret works. Each gets a line `rebuild` in its audit log, and the review takes the suspension to the registry.
A change of access is confirmed only once the tenant's home has it, so a rebuild of the registry, the store or a table's shard suspends nobody else. Nor does one whose copy the answers prove whole.
`--resume` leaves the suspension out, as it does for a restore.

The same mistake was in the review. It opens a lost account again with the registry's copy of the first secret, and the registry never hears that this was revoked. Such an account now opens suspended.

| option | why not |
|---|---|
| Suspend from the command line, after the rebuild | The shard serves in between, and the command can die. |
| Ask the nodes which revocations they remember | Their records lie on the disks that were lost. |
| Also suspend when copies of all directories start elsewhere | That is how a cluster moves to new disks, which loses nothing. It stays a limit. |

**Cost.** The operator must resume those tenants, or pass `--resume`. A script that rebuilds needs one or the other.

**Tests.** `UndoneRevocationIT` was the expected failure, and now passes. `DoubtedAccessTest` covers who is spared, a deleted tenant and a lost account. `RebuildIT` runs on three nodes with and without `--resume`.

## Copies of all directories

A copy of every node's directory that starts after a reboot has the same bytes as a cluster that lost power at the moment of the copy. Nothing that it can read records the later revocation.
To suspend its tenants, every cluster would have to suspend them after each power cut. `UndoneRevocationIT#norDoesACopyThatStartsAfterAReboot` is the expected failure.
