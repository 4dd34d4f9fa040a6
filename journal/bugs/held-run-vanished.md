# A held snapshot's manifest vanished once its files were removed

**Found by** an independent tester (a model), who read the code and then searched for the size that shows it. No release had it.

**How it showed.** An engine got 404 for a manifest of a snapshot that was both held and tagged, after a later commit had removed that manifest's files. The native listing was right.

**Cause.** A run of files is not stored, but derived from the rows again if its entries fit 512 KiB. An entry grows by a few bytes when it is marked as removed. So a run just under the limit no longer fitted.

**Fix.** The size leaves out that mark, which is the only part of an entry that ever changes.

**Test.** `TailsTest#theLargestRunOutlivesTheRemovalOfItsFiles` failed before the fix.
