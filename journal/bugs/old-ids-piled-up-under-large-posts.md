# Old ids piled up while large posts landed

**Found by** an independent tester (a model).

**How it showed.** Six writers posted 20,000 events at a time with a window of 10 s. Some 7 million ids were left where under 1 million should have been.

**Cause.** A large post is staged, and while it lands, tidying does nothing else in its table. The sweep ran only in the gaps.

**Fix.** Each staged part that writes ids also moves a due sweep on by four times as many.

**Cost.** While a sweep is due, such a part reads up to 8,192 more rows. We did not time that.

**Test.** `DuplicatesTest#largePostsSweepAsManyOldIdsAsTheyAdd`.
