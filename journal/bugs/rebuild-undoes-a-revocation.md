# A rebuild brings a revoked secret back (open)

**Found by** a review of the promises (by a model).

**How it shows.** A credential is revoked, the disk goes back to an earlier copy, and the operator rebuilds. The secret signs in again.

**Cause.** The revocation is among the writes that the rebuild gives up, and the shard serves at once.

**Why it is open.** No fix was tried. The nodes' own records of revocations lie on the disks that were lost, so they would seldom help. The cure is to suspend the tenants of every rebuilt home shard, as a restore does. That changes what `rebuild` means for every script that runs it, so it needs an upgrade step and an option like the restore's `--resume`.

**Test.** `UndoneRevocationIT` is expected to fail.
