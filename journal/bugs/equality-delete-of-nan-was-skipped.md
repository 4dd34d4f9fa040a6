# Spark skipped an equality delete whose keys were NaN and numbers

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A file held the keys 1, NaN and 3, and an equality delete had NaN and 100. SQL gave two rows and Spark three. Spark's next `DELETE` stored the deleted row again.

**Cause.** The delete's bounds, 100 to 100, leave the NaN out, and Iceberg's Java library matches a delete to a file by bounds alone.
Looking for the same mistake, we found that a scan by `k > 5` also skipped a delete that counted only NaNs, though it read a data file that did not count them.

**Fix.** In manifests and plans, an equality delete shows neither bounds nor a count of NaNs for a key that has any. One that does not count its NaNs showed no bounds already.

**Cost.** An engine applies such a delete to more files. That was not measured.

**Tests.** `NanDeletesTest#anEqualityDeleteIsKeptFromAFileByItsBoundsOnlyIfItHasNoNan` and `#oneOfNansAloneAppliesToAScanOfGreaterValues` failed without the fix.
