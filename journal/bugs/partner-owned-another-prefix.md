# A partner's title to another prefix made a node the owner of this one

**Found by** a reading of the code (by a model), and then reproduced.

**How it showed.** Two nodes owned a prefix of their own, and the third named one that held another directory's mark. It took their word, overwrote that mark and became an owner.
A trial copy that had a new prefix on only some nodes could so have swept the original's files. The test stops at the mark.

**Cause.** A node's report said that it was an owner, but not of what.

**Fix.** The report names the bucket and prefix, and a partner with another counts as unproven. The node logs both places. A partner on release 0.5.0 names none, and is believed as before.

**What is left.** Endpoints are not compared, since nodes may reach one server under different names. So two servers with the same bucket and prefix still pass for one place.

**Test.** `BucketOwnershipTest#partnersThatOwnAnotherPrefixGiveNoTitleToThisOne` failed before.

**An older test had relied on the fault.** `BucketTest#aHolderThatDoesNotSeeTheCopyKeepsItsOwn` gave the mover a mistyped prefix, and such a mover now moves nothing. It gets another server instead, with the same assertions. A reviewer (a model) found it as strict.
