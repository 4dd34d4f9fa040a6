# A tag that was being moved got "the snapshot has expired"

**Found by** an independent tester (a model), on the core.

**How it showed.** A table kept one snapshot and took eight appends a second, while a client moved the tag `latest` to the head. In 25 seconds, 18 of 142 requests to tag the head got 410,
as did 44 of 442 listings by that tag, 6 of 399 pins and 2 of 51 restores. The head always existed, and the tag always kept a snapshot.

**Cause.** The gateway turned the head or the tag into an id with one call, and acted on the id with another. The fix of [the head's listing](head-listing-expired.md) had looked at reads of the head only.

**Fix.** All four routes go through `SnapshotChoice.following`. When the snapshot has expired, it resolves the choice again, and acts on the new snapshot if there is one.
A choice that still names the same snapshot keeps its 410. After eight moves in a row the answer is 503, which a request key does not keep.
Resolving the tag in the shard would close the window, but would change what logged commands mean.

**Cost.** One more read before a 410 for a tag or a time. On a table that keeps one snapshot and commits more often than a round trip takes, tagging the head can still get 503.

**Tests.** `ShortHistoryTest#aRequestFollowsTheHeadOrATagThatMovesAfterAnyCallToItsShard` failed for each route without the fix, and the finder's script now gets 200 throughout. My first form of it passed for pins without the fix: the only call that mattered was counted while the table's name was still being looked up.
