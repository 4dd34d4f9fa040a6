# A commit that was refused for a bad receipt stayed refused with a good one

## Who found it
An independent tester (a model), by reading the change that made refusals final.

## How it showed
A keyed commit with a damaged upload receipt got 400. With the right receipt, or with none, it got the same 400 for as long as its key lasted. The manual
says that a corrected body may keep its key, and the Java client leaves a receipt out of a commit's second try for just this reason.

## The cause
A refusal is kept under the commit's fingerprint, which leaves receipts out so that a writer that has lost them still gets its first answer.

## The fix
A refusal that a receipt caused is not kept. The key is still looked up first. Checking a receipt depends only on the request and the cluster's secret, so every copy with that
receipt is refused anyway.

Keeping all refusals under a fingerprint with the receipts would have been wrong: a commit that got 409 without its receipts could then land with them.

## What it cost
Such a 400 says nothing of a copy with other receipts. A writer that sends a sound commit, hears nothing, and resends it with a damaged receipt may get 400 and see the
first copy land later. The server cannot tell that copy from a correction. The manual says so.

## The test
`UploadReceiptsTest#aCommitWhoseReceiptIsCorrectedOrLeftOutMayKeepItsKey` in `gateway` failed before the fix. `anyOtherRefusalHoldsWithOrWithoutReceipts` guards the other side.
