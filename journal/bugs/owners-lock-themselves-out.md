# A cluster locked itself out of its own bucket

**Found by** an independent tester (a model). No release had this.

**How it showed.** Files stopped moving after three nodes got their takeover codes in one restart. They also stopped after the manual's cure for an emptied bucket.

**Cause.** A takeover overwrites all other marks, and a partner that had just become an owner took that for another cluster's act. An emptied bucket with a new `in-use` looked like one that 0.4.0 was using.

**Fix.** An overwritten mark names the node that took over, and its run. A holder asks that node, and stays an owner if the run is its present one. Sparing the marks of the cluster's own nodes would have been simpler, but the former owner has nodes of the same names.
A disk that has marked a place may claim it again if it has neither marks nor files. The code now also depends on the place, so one that was given for a trial bucket does not fit the live one.

**Cost.** One more call after a takeover, and one more listing for an emptied bucket.

**Test.** `BucketOwnershipTest#aTakeoverDeposesNoNodeOfItsOwnCluster` and `#theOwnerGoesOnWithABucketThatWasEmptied` failed without the fix.
