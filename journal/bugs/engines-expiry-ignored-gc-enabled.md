# An engine's expiry deleted history although `gc.enabled` was false

**Found by** an independent tester (a model), with PyIceberg's `expire_snapshots()`.

**How it showed.** The call succeeded, a restore of the old snapshot got 410, and the collector later deleted its data file.

**Cause.** Only the server's own expiry read the property. Iceberg's Java library refuses such an expiry itself, which hid the gap. PyIceberg does not.

**Fix.** The request gets 400 before it is proposed, so old logs replay as they did. The commit asserts the definition that was checked, so the property cannot change in between.
An expiry that names its snapshots still overrides `min-snapshots-to-keep`, which only guides expiry by age or count.

**Cost.** None.

**Test.** `IcebergRetentionTest#aClientsExpiryIsRefusedWhileCollectionIsOff`.
