# An object that the bucket could not read stopped `check` and `backup`

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** After a bit flipped on MinIO's disk, it answered HEAD with 200 and GET with 503. `check` named no file, and a backup of 3 seconds had not ended after 90.

**Cause.** A node remembered damage only after a wrong checksum, and otherwise believed the HEAD. So every caller took the failed read for an outage, and tried again.

**Options.** The status cannot decide, since 503 is also how a bucket throttles. A count of failures would call every file lost in an outage. So `CopyCheck` asks a witness, which is another object of the cluster. A copy counts as damaged only if it fails for a whole request timeout, and at least three times, while the same witness can be read between all tries. If a bucket refuses requests at random, each round has at most one chance in four to look like that.

**Cost.** The verdict takes five seconds for each such copy, and is not kept, so a mended copy counts at once. A bucket that throttles only one object for that long has it reported as lost. That backup then exits with 1, a prune keeps the one before, and the next backup copies the file. As with any damage, the recovery of packs after a rebuild passes over such a copy.

**Test.** `BucketTest#aCopyThatTheServerCannotReadIsToldFromAnOutage`.

**Limits that a second tester (a model) met,** with 27 objects in a bucket on loopback, in one run each. With one prefix throttled for 25 s, a backup named a sound file as lost. With the first ten objects of the listing unreadable, there was no witness, and a backup had not ended after 70 s. Nor had one after 150 s while 60% of all reads were refused.
A witness from the copy's own prefix would mend the first case, but would hang on a prefix whose few objects are all damaged. We left both.
