# A refusal for a bad receipt looked final

**Found by** a reader of the code (a model).

**How it showed.** A resend with a damaged receipt got 400, which means that no copy lands, though the first copy still could.

**Cause.** The server cannot tell that copy from a correction, so it did not keep the refusal, but used the status of those that it keeps.

**Fix.** It answers 403, which was never final. The special case for receipts is gone.

**Cost.** A program that tested for that 400 sees 403.

**Test.** `UploadReceiptsTest`, whose expected status changed.
