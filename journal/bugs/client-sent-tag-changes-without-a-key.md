# The Java client sent changes to tags without a key

**Fixed.** An independent reader (a model) found it in the manual and the code. It was not shown on a cluster.

**How it would show.** A change that waited in a paused node was reported as unknown, and could not be settled by a resend. It could land after someone's next change and undo that, and the tagged snapshot could then expire.

**Cause.** The route learnt to keep request keys, and the client was never told.

**Fix.** The three changes carry a key, and are resent like any other until one copy is decided. A late copy then gets that answer.

**Cost.** One key in the table's rows for each change.

**Test.** `LostContactTest#aChangeToATagIsResentWithItsKey`.
