# An upgraded cluster never swept its later strays

**Found by** an independent tester (a model).

**How it showed.** After a takeover and `store.bucket.give-up-before`, a mover died while its table was dropped. The file stayed in the bucket.

**Cause.** The sweep kept every unknown copy that was newer than that setting, since an original on 0.4.0 might still be writing.

**Fix.** This release writes only while it is the owner, and now says so in each copy's metadata. Once the operator has given up, such a copy is swept whatever its age.

**Cost.** One more header in each upload.

**Test.** `BucketOwnershipTest#onceTheOperatorHasGivenUpLaterStraysGoUnlessRelease040MadeThem` failed before the fix.
