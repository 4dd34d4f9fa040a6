# PyIceberg cannot read a plan that holds a NULL partition

**Found by** an independent tester (a model), on the last fixes.

**How it showed.** With `rest-scan-planning-enabled=true`, a scan of a table with a NULL partition raised a validation error at `data-file.partition.0`. No wrong row was given, and the default planning works.

**Cause.** The plan gives the partition as `[null]`, and PyIceberg's model of the reply does not take a null there.

**Fix.** Any other value there would be a false partition. PyIceberg now [plans for itself](planned-scan-of-an-earlier-load.md), whatever its setting.

**Test.** `test_pyiceberg_features.py#test_a_planned_scan_reads_a_null_partition`, which failed before.
