# A disk that filled during an upload was reported as an internal error

**Found by** `TortureIT#norDoWrongClocksAndBadDisksUnderIngestAndSql`, in a whole run of CI on `909ccd1f`. It had passed in every earlier run.

**How it showed.** During `FULL_DISK_ALL`, a node logged "A STORE_DATA call failed". The audit was clean, and no other promise was broken. Torture accepts a logged error that says `No space left` after such a fault, and this line did not say so.

**Cause.** `Requests.append` checks for room and then writes. The disk filled between the two, and the `IOException` went up as a bug would. The caller was told of "an internal error", and the cause stood only in the stack trace.

**Fix.** A chunk that cannot be written is refused as the disk's fault, and logged with its cause, as the store's other writes are. The upload was already forgotten in that case, so nothing of it can land.
The log line of any other failed call between nodes now names its root cause too, since other handlers can meet a full disk. Torture and its checker are unchanged.

**Cost.** None.

**Test.** `FailedChunkTest` failed before the fix. It makes the write fail with a file in place of a directory, since the moment at which a disk fills cannot be chosen. The wording of the other log line has no test.
