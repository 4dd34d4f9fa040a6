# After a rebuild, one tenant had two names

**Found by** an independent tester (a model), on the operator's tools. A tenant had been deleted and made again since the registry's copy. It came back as both `NAME` and `NAME-recovered`, and the runbook's advice to delete either destroyed it.

**Cause.** The review met the new tenant before the deleted one, so the name was taken and it was registered aside. A second review looked only by name, found the name free, and registered the same id again.

**Fix.** A tenant that the registry has keeps the name that it has there. Deletions also come first now, so the new tenant usually gets its own name. The runbook no longer treats the two as alike.

**Wrong guess.** The first test passed without the fix: none of its 20 tenants had its new home in an earlier shard than its old one. It now has 60.

**Cost.** None.

**Test.** `ReviewTest#aTenantThatTookADeletedOnesNameIsRegisteredOnceHoweverOftenItIsReviewed`.
