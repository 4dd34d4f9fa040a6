# A late copy of a request moved or dropped a tag

**Found by** a reader of the manual (a model), which listed it as an exception.

**How it showed.** A resent request for a tag undid a later change of that tag, and the snapshot that it had kept could then expire.

**Cause.** The routes for tags ignored `Idempotency-Key`.

**Fix.** The key goes into the commit, with the tagged snapshot as its reply. It is kept even if the request changes nothing, and so is a refusal. The Java client still sends each change once, with no key.

**Cost.** A keyed request that changes nothing now takes a log entry. No format changed, and it was not timed.

**Test.** `HistoryRoutesTest#aLateCopyOfAChangeToATagUndoesNoLaterOne`.
