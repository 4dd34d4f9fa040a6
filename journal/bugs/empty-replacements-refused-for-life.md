# A client's replacements with no query were refused for as long as it ran

**Found by** an independent tester (a model), with Iceberg's Java client. No release had it: it came with [the cookies that never lapse](overtaken-replacement-discards-rows.md).

**How it showed.** After one replacement had got 400, or after `viewExists` for 300 other names, every later replacement of a table with new rows got 409.

**Cause.** Only a success or a conflict ended a replacement. And a forgotten question marked a thirty-second of all names, so a few hundred marked them all.

**Fix.** A 400 or 413 ends the replacement too. Each of 64 marks is now a small Bloom filter of the names that were forgotten, so none of those is missed, and few others are taken for one.

**Cost.** A client's cookies can take 10 KB. One that has asked about thousands of names still fills the marks, and a table whose own load was forgotten is still refused.

**Tests.** `EmptyReplacementIT#landsThoughAnEarlierOneWasInvalid` and `#landsThoughItsClientAskedForManyOtherViews`, which both failed before.
