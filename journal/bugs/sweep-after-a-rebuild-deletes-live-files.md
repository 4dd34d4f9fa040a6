# The sweep after a rebuild deleted files that a returning disk needed

**Found by** an independent tester (a model).

**How it showed.** Two disks were lost while the third node was down, and the first sweep after the rebuild deleted all twelve moved files. It took either a `store.bucket.give-up-before` left from an earlier incident, or one earlier start with a fast clock.

**Cause.** The sweep read a claim as a time of day, and compared it with the time of the rebuild and with the setting.

**Fix.** After a rebuild or a vouch, the sweep keeps every copy whose write the holders do not know. A node records the setting when it learns of the event, and only another, later value counts as consent. That is compared with the bucket's own date of the copy.

**What it costs.** True strays that arise after a rebuild also stay until the operator gives up on them. A consent from before the upgrade must be given again.

**Test.** `BucketFaultsTest#neitherAnEarlierConsentNorAFastClockGivesUpOnARebuild`.
