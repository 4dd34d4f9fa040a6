# A worker disarmed the guard against a wrong prefix

**Found by** an independent tester (a model).

**How it showed.** With a mistyped `store.bucket.url`, a worker restarted first. The store's node then started too, could not read its files, and moved new ones to the wrong place.

**Cause.** Every node wrote `in-use` at its start.

**Fix.** Only a mover writes it, just before it moves, and not if it or a partner has moved objects to another place.

**What it costs.** Nothing.

**Test.** `BucketTest#wrongSettingsAreReportedAtTheStart`.
