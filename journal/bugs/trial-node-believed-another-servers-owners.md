# A trial node deleted the original's files on its partners' word

**Found by** an independent tester (a model).

**How it showed.** A trial copy had its own server, but one node kept the old endpoint. Once the trial had taken over its own server, that node became an owner on the original's, and a drop deleted all 12 of the original's files.

**Cause.** [Reports named the bucket and the prefix](partner-owned-another-prefix.md), which were the same on both servers.

**Fix.** A report also names the identity that its node writes into its mark. A node believes a partner only after it has read that very mark in its own bucket. Comparing endpoints would not do, since one server can have two names.
The new field is sent at every level. Older nodes ignore it, and a trial is most often made just before an upgrade. A partner on 0.6.0 names no identity, and is believed if it has any mark there.

**Cost.** A node that is not yet an owner reads a mark for each partner that claims a title, in each round.

**Test.** `BucketOwnershipTest#norDoThoseThatOwnTheSamePrefixOnAnotherServer`. `BucketTest#aHolderThatDoesNotSeeTheCopyKeepsItsOwn` relied on the fault to make its mover an owner on a second server. That server now gets a copy of the marks, and the assertions are the same.
