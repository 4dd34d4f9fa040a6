# PyIceberg cannot read a table partitioned by two UUIDs or two like decimals (open)

**Found by** an independent tester (a model), on the fixes.

**How it showed.** Every scan failed with `TypeError: Type not recognized: decimal_9_2`. With `rest-scan-planning-enabled=true`, 0.2.0 gave the rows, so [ending PyIceberg's plans](planned-scan-of-an-earlier-load.md) took away the only way round.

**Cause.** Avro defines a named type once and then refers to it by name, as Iceberg's Java library writes our manifests. PyIceberg 0.11 does not follow such a reference.

**Why the plans stay off.** They gave wrong rows in silence, and this failure is loud and needs a rare partitioning. Giving each partition field's type its own name in our manifests is left to try.

**Test.** `test_pyiceberg_partitions.py#test_reads_a_table_partitioned_by_two_decimals_of_one_type` is expected to fail.
