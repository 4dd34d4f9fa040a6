# A table from a backup forgot its ids, and began its numbers again

**Found by** an independent tester (a model).

**How it showed.** Senders replayed their events into a restored table, and 100 ids had 190 rows. A consumer that kept its own offset of 20 got none of five new rows, and no error.

**Cause.** The copy took no ids of events, and its snapshots began at 1.

**Fix.** `TableCopier` copies the ids that count, each with what is left of its window. It copies none if a lost file is left out, so that a replay can fill the gap. The copy skips every snapshot id that the original may have issued, and an offset among those is refused.

**Cost.** One commit for each 2,048 ids. A table from a backup has snapshot ids of 16 digits, as after a whole restore.

**Test.** `PartialRestoreIT#aCopyKnowsItsEventsIdsAndTakesNoOffsetOfTheOriginal` and `NewRowsIT#anUndroppedTableKeepsItsFilesFormerNamesAndIdsButNoOffsetInItPasses`.
