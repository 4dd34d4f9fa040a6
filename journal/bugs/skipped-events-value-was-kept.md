# A skipped event's value was kept for ever

**Found by** an independent tester (a model).

**How it showed.** Long after `request-key.seconds`, a resend of a post with `on-error=skip` still got a message that quoted an address. No `DELETE` could reach it.

**Cause.** The receipt is stored with the commit's key, which lasts as long as its snapshot. A head or a tagged snapshot never expires.

**Fix.** The key has a second receipt with no messages, and a timer puts that in the first one's place. Deleting the receipt would have told a late resend that no event was skipped.

**Cost.** Such a post writes one more row. A late resend gets the lines, but not the reasons.

**Test.** `SkippedEventsTest#aSkippedValueIsForgottenThoughTheReceiptStays`, which failed before.

## The receipts that 0.4.0 had stored

They had no second receipt and no timer, so those of a head or a tag stayed for ever.

**Fix.** At level 6, each shard's leader [walks its tables](idle-table-is-not-erased-after-an-upgrade.md) again, and sets a timer in each that has stored keys. After a key's shortest life, the timer goes through them within tidying's budget, and blanks the messages.
The new receipt is not compressed, since replicas with different builds of zlib could store different bytes. Blanking one when it is read would have left the value on the disk. A walk that is under way when the level rises starts again.

**Cost.** One log entry for each 32 tables, and one read of each stored key, once. It was not timed.

**Test.** `HousekeeperTest#findsTheReceiptsWhoseMessagesAnEarlierReleaseKeptForEver`, which first shows that they stay at level 5.
