# A dedupe key made a legal post too large

**Found by** an independent tester (a model).

**How it showed.** A post of 700,000 events in 27 MiB got 413, and landed without the key.

**Cause.** Its ids were counted on top of a full lot of rows, and the two passed the memory that one post may use.

**Fix.** With a key, lots are half as large.

**Cost.** Such a post can make twice as many files.

**Test.** `DuplicatesTest#theIdsOfAPostDoNotMakeItTooLarge`.
