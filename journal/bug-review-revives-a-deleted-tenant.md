# The review after a reboot registers a deleted tenant again (open)

**Found by** an independent tester (a model), on [the review that now follows a reboot](bug-rolling-backup-left-shards-apart.md).

**How it shows.** One node of three reboots in a cluster of 1,000 tenants, while others are made and deleted. A tenant whose deletion had ended with 404 is `active` again. Its name cannot be created, and a new secret gets 409.
Restarts with no reboot revive none.

**Cause.** `Review.run` reads the registry, then walks every account, and only then registers those that the registry lacked. A tenant that is made after the first step looks like one that the registry has lost.
If it has been deleted by the last step, `RegistryRows.reinstate` still puts its row back. By the code, so it does for an older tenant that is suspended and then deleted during the walk.

**Plan.** Read the account again after registering it, and finish the deletion if it is closed. That has not been tried.

**Test.** `ReviewTest#aTenantThatIsMadeAndDeletedDuringAReviewStaysDeleted` is expected to fail.
