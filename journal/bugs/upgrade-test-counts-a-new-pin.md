# The test of released clusters failed on a pin that it had not recorded

**Found by** the build.

**How it showed.** Once, at a load of over 300, a listing had every recorded pin, and one more of the head, taken during the test with a lease of ten minutes.

**Cause.** No client had run on that table, so we infer that it was compaction's. The test compared the listing's length.

**Fix.** It passes over a pin only if that looks like maintenance's. It must be newer than every recorded pin, be of the head, have been leased for a minute during the run, and then end by itself.
Our first fix passed over any pin that ended after the run began. A tester (a model) saw that an invented or revived pin would pass.

**Not explained.** Maintenance leases its pins for one minute, and not for ten. The listing was not kept, so we cannot tell whether we misread it. A pin of ten minutes would fail the test again.

**Cost.** A run that meets such a pin can wait a minute for its end.

**Test.** `ReleasedClusterIT`.
