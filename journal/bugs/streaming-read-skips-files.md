# A streaming read skipped appends after a change of partitioning

**Found by** an independent tester (a model), on engines. Spark delivered 3 rows of 9, and moved its checkpoint past the rest.

**Cause.** Iceberg's `MicroBatches` numbers all live files in the manifests that carry a snapshot's id, and reads the numbers below the snapshot's count of added
files. Our renderings put older files into a snapshot's own manifests. With one spec that is harmless, since the only manifest starts at zero. With two, the older
spec's files took the low numbers.

**Wrong guess.** That only unstored tails had it, and that listing added manifests first would do. The test's four cases all failed: stored lists have it too, and
when both specs have older files and new ones, no order of two mixed manifests is right.

**Fix.** `AdditionsFirst` sorts both kinds of list, and makes both renderers keep a snapshot's own files apart when the older ones span specs. With one spec the bytes are as before.
Lists that an earlier release stored are not rendered again.

**Cost.** One more manifest for each spec in such a rendering.

**Test.** `StreamingReadTest`.
