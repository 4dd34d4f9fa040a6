# After a backup and a restart, new tenants take living tenants' ids

**Found by** an independent tester (a model), on [the fix for backups of one node at a time](rolling-backup-left-shards-apart.md).

**How it shows.** Four nodes are copied one after another while tenants are made, and brought back after a reboot. The review registers the tenants that the registry has forgotten. One node then restarts,
and tenants that are made through it get those tenants' ids. Where the home shard is the same too, the create gets 409, and the secret that the operator then sets reads the old tenant's rows. Deleting the new tenant then erases the old one.
Without the restart, the ids are new.

**Cause.** A node owes the skip of ids only in memory, in `Doubts`, and pays at its own first create. A restart forgets the debt, and a worker that was given an empty directory never has it.
Neither the request for a review nor `RegistryRows.reinstate` moves the last id.

**Fix.** A node skips the ids before it asks for the review, so the debt is in the registry's log within moments of the start. The review also moves the last id past every account that it finds, living or deleted,
since a backup may have lost more skips than the restore makes. That is a new command, `pass_tenant_id`. The first plan was to have `reinstate` do it, but a tenant in an older log could then have got another id than was acknowledged.

**Cost.** A reboot of one of the registry's nodes now skips at least 100,000 ids, of two billion, even if that node makes no tenant.

**Tests.** `ReviewTest#afterABackupANodeWithNoDoubtsIssuesNoLivingTenantsId` and `#afterAReviewNewTenantsComeAfterEveryAccount`.
The tester's script passed in one run after the fix.

## Reboots used up the ids

**Found by** a reader (a model).

**How it showed.** After some 21,000 reboots of the registry's nodes, every new tenant was refused for good with "the cluster has used all tenant ids". No id was issued twice. A container that keeps crashing gets there in months.

**Fix.** Once the ids are 100 million ahead of the clock, which takes a thousand reboots, a reboot skips only 1,000. That leaves room for over a million more.

**Cost.** Such a cluster could issue a living tenant's id again if it is brought back from volumes of different times, over 1,000 ids were used or skipped between them, and a tenant is made before the review ends.

**Test.** `TenantIdsTest` failed without the fix.

## A short skip could meet a living tenant's id

**Found by** a review of the cost above (by a model).

**Fix.** A node whose skip will be short first asks for a review. While skips are short and a review is wanted, a new tenant gets 429. The review moves the last id past every account.

**Cost.** Each new tenant takes one more read. After a reboot, a cluster that is so far ahead makes no tenants until all its shards have answered.

**Test.** `TenantIdsTest#aShortSkipIssuesNoIdUntilTheReviewHasPassedTheLivingTenants` failed without the fix.
