# No engine could write to a restored table that had `write.data.path`

**Found by** an independent tester (a model).

**How it showed.** PyIceberg's append got `ACCESS_DENIED`.

**Cause.** The property still named the old table's location.

**Fix.** The copy's location replaces the old one in each `write.` property.

**What it costs.** Nothing. A table that was restored earlier needs the property set by hand.

**Test.** `PartialRestoreIT#aCopysDataPathLiesInItsOwnLocation`.
