# After a backup and a restart, new tenants take living tenants' ids (open)

**Found by** an independent tester (a model), on [the fix for backups of one node at a time](bug-rolling-backup-left-shards-apart.md).

**How it shows.** Four nodes are copied one after another while tenants are made, and brought back after a reboot. The review registers the tenants that the registry has forgotten. One node then restarts,
and tenants that are made through it get those tenants' ids. Where the home shard is the same too, the create gets 409, and the secret that the operator then sets reads the old tenant's rows. Deleting the new tenant then erases the old one.
Without the restart, the ids are new.

**Cause.** A node owes the skip of ids only in memory, in `Doubts`, and pays at its own first create. A restart forgets the debt, and a worker that was given an empty directory never has it.
Neither the request for a review nor `RegistryRows.reinstate` moves the last id.

**Plan.** Skip the ids in the command that asks for the review, and let `reinstate` raise the last id to the one that it registers. Neither has been tried.

**Test.** `ReviewTest#afterABackupANodeWithNoDoubtsIssuesNoLivingTenantsId` is expected to fail.
