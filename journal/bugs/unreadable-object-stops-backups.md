# An object that the bucket cannot read stops `check` and `backup`

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** After a bit flipped on MinIO's disk, it answered HEAD with 200 and GET with 503. `check` named no file, and a backup of 3 seconds had not ended after 90.

**Cause.** `BucketRange.fetchIfIntact` records damage only on a wrong checksum, and `TieredReader.hasSoundCopy` believes the HEAD.

**Left to try.** Count repeated failures as damage while other objects can be read.
