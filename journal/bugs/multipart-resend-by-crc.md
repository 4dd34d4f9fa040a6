# Other bytes could pass for a resent multipart completion

We had noted it when [multipart uploads](../design/multipart.md) were designed, and a review of the code (by a model) reproduced it.

Once an upload's parts are gone, a completion is answered by comparing the stored object with the parts' ETags. Those held only a size and a CRC32C. So an aborted upload of five bytes with the same CRC as the key's own got 200, although
the key had other bytes.

A part's ETag now holds its SHA-256. That costs two more passes of the hash over each part, which was not measured. An upload that was begun before the upgrade cannot be completed after it, and gets `InvalidPart`.

An aborted id still takes new parts, and we left that. It loses and misreports nothing: parts from before the abort are gone and cannot be completed, and later ones make an object only if their own writer lists them.

`MultipartTest#otherBytesOfTheSameSizeAndCrcDoNotPassForAResend` shows it.
