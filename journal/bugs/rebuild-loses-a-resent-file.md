# After a resend, a rebuild lost track of a file in the bucket

**Found by** an independent tester (a model), who tried to break [an earlier fix](upload-over-a-lost-copy-stored-nothing.md).

**How it showed.** Six files were sent again while a node was down. After a rebuild from that node, none could be read, although the bucket had them.

**Cause.** A resent file moves under a new claim, and the surviving disk knew only the old one.

**Fix.** A sweep that finds a copy of a write whose own copy is gone gives the write that claim. A cluster that is no owner does so too, and also fetches the bytes of a move that its rebuild has half forgotten. A node sweeps as soon as it learns of a rebuild.

**What it costs.** One more sweep after each rebuild. Old directories that pass for a power cut wait for their first sweep, which takes up to an hour.

**Test.** `BucketOwnershipTest#oldDirectoriesFindAFileThatAResendHasMovedAgain`.
