# PyIceberg could not inspect a snapshot's entries

**Found by** a reading of PyIceberg's code (by a model), which suspected the stand-in for expired removals.

**How it showed.** `inspect.entries()` raised `TypeError`. It was wider than suspected: any entry without column sizes does it, which includes every file that an overwrite or delete removed, and files committed without statistics.

**Cause.** PyIceberg allows for null in every map of statistics but that one, and we rendered an empty map as null.

**Fix.** Manifests show an empty map. Our first try did so for the Java client too, whose files then differed from those that were committed.

**Test.** `test_entries_without_statistics_can_be_inspected` in `test_pyiceberg_features.py`, which failed before the fix.
