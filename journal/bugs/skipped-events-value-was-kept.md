# A skipped event's value was kept for ever

**Found by** an independent tester (a model).

**How it showed.** Long after `request-key.seconds`, a resend of a post with `on-error=skip` still got a message that quoted an address. No `DELETE` could reach it.

**Cause.** The receipt is stored with the commit's key, which lasts as long as its snapshot. A head or a tagged snapshot never expires.

**Fix.** The key has a second receipt with no messages, and a timer puts that in the first one's place. Deleting the receipt would have told a late resend that no event was skipped.

**Cost.** Such a post writes one more row. A late resend gets the lines, but not the reasons. Receipts that 0.4.0 stored stay until their snapshots expire.

**Test.** `SkippedEventsTest#aSkippedValueIsForgottenThoughTheReceiptStays`, which failed before.
