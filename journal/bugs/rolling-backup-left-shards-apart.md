# A backup of one node at a time brought back shards that disagreed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Four nodes were copied one after another while tables were renamed, and brought back after a reboot. Old tables then had no name that worked, and some names could be neither loaded, dropped nor used.
In a second run the registry had forgotten tenants that their homes knew. It issued their ids again, and a new tenant read another's rows.

**Cause.** Each shard goes on from its newest copy, and those are of different times. The review mends just that, but only a rebuilt shard asked for it, and this looks like a power cut.

**Fix.** A node that cannot prove its disk current asks for a review if it holds the registry. Any such node also moves the tenant ids on before the first tenant that it creates, since that cannot wait for the review.

The review now runs beside ordinary work after an ordinary reboot, so I read it again for races and closed two. It registered every tenant again, which could revive one that was deleted meanwhile. And it could make the namespace of a
table that had just been renamed or dropped. No test shows these two.

**Cost.** Each reboot of one of the registry's three nodes starts a walk of all names and tables in the background, which was not measured. Tenant ids skip at least 100,000 each time, of two billion.

**Test.** `ReviewTest#aBackupWhoseShardsAreOfDifferentTimesIsReviewedToo`.
