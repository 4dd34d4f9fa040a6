# A DELETE dropped a file by bounds that nothing had proved

**Found by** an independent tester (a model).

**How it showed.** PyIceberg appended a file of two row groups, of which one had a text of 5,000 bytes. `WHERE message = 'Timeout'` missed its row, and `DELETE ... WHERE message = 'OK'` emptied the table.

**Cause.** Arrow gives such a row group no bounds, and PyIceberg states those of the others as the file's. The commit passed over the gap, since it looked only for a contradiction. The same let any bounds through for a column without statistics, and for Avro and ORC.

**Fix.** Statistics are kept only if the footer proves them, and a file that was committed without that proof is checked before it goes. [The design](../design/proved-bounds.md) has the options and the costs.

**A wrong guess.** We meant to distrust the doubtful bounds of old files everywhere, manifests included. But a manifest's name has a hash of its bytes, and the catalog keeps such names, so that would have broken lists that are in use.

**Tests.** `StatedFilesTest#boundsThatLeaveOutARowGroupHideNoRow` and `#wrongBoundsHideNoRowInAnyForm`, `SqlReadsIT#aDeleteChecksTheBoundsThatAnEarlierReleaseLetPass`, and `RowExpiryTest#unlessNothingHasProvedItsBounds`. `RefusedDropsTest` and `StatedFilesTest#compactionRewritesTheFilesOfABackupThatTheirFootersDoNotBearOut` cover engines. `SqlReadsIT#norIfTheFooterHasNone` was an expected failure.
