# A commit's key was forgotten while a tag kept its snapshot

**Found by** an independent tester (a model), on the core.

**How it showed.** A snapshot was tagged, retention passed it, and `request-key.seconds` went by. A resend of its post landed again, though a commit's key is promised to last as long as its snapshot.

**Cause.** Purging forgot the keys of every snapshot below the floor, whether or not a tag or pin held it.

**Fix.** The row that counts a snapshot's pins and tags takes over its keys, and forgets them when the last one goes. Keys that were already purged cannot be brought back.

**Cost.** One more row for each key of a held snapshot.

**Test.** `ShortHistoryTest#aCommitsKeyLastsAsLongAsATagKeepsItsSnapshot` failed before the fix.
