# The review after a reboot registers a deleted tenant again

**Found by** an independent tester (a model), on [the review that now follows a reboot](rolling-backup-left-shards-apart.md).

**How it shows.** One node of three reboots in a cluster of 1,000 tenants, while others are made and deleted. A tenant whose deletion had ended with 404 is `active` again. Its name cannot be created, and a new secret gets 409.
Restarts with no reboot revive none.

**Cause.** `Review.run` reads the registry, then walks every account, and only then registers those that the registry lacked. A tenant that is made after the first step looks like one that the registry has lost.
If it has been deleted by the last step, `RegistryRows.reinstate` still puts its row back. By the code, so it does for an older tenant that is suspended and then deleted during the walk.

**Fix.** The review reads the account just before it registers a tenant, and again just after. A deletion closes the account before it frees the name, so the second look sees any deletion that the review has undone,
and finishes it again. If the node dies in between, the review is still wanted, and the next one finishes it.

**What is left.** A deletion that runs from start to end between the first look and the command shows as `active` and then `deleting` for a moment. The tenant stays locked out throughout.

**Cost.** Two more reads for each tenant that is registered again.

**Test.** `ReviewTest#aTenantThatIsMadeAndDeletedDuringAReviewStaysDeleted`, with a deletion before each look.
The tester's script passed in one run after the fix.
