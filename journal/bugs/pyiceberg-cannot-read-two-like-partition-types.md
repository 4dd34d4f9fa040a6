# PyIceberg could not read a table partitioned by two UUIDs or two like decimals

**Found by** an independent tester (a model), on the fixes.

**How it showed.** Every scan failed with `TypeError: Type not recognized: decimal_9_2`. With `rest-scan-planning-enabled=true`, 0.2.0 gave the rows, so [ending PyIceberg's plans](planned-scan-of-an-earlier-load.md) took away the only way round.

**Cause.** Avro defines a named type once and then refers to it by name, as Iceberg's Java library writes our manifests. PyIceberg 0.11 does not follow such a reference.

**Why the plans stay off.** They gave wrong rows in silence, and this failure is loud and needs a rare partitioning.

**Fix.** Iceberg's writer offers no way to choose the names. So `DistinctAvroNames` rewrites the header of such a manifest as it is closed, and defines each repeated type under a name that ends with its field's id.
The records keep their bytes, and so do the manifests of all other tables. Defining the same name twice would have been simpler, but Avro's specification forbids it.

**Test.** `test_pyiceberg_partitions.py#test_reads_a_table_partitioned_by_several_fields_of_one_type` failed in all four cases before the fix. It also passed once with PyIceberg 0.12.0.

**What is left.** A manifest that an earlier release stored keeps its header until its files are rewritten. Noting lists under a new name would cure that, but would render every table again at the upgrade,
for the sake of a rare partitioning that fails aloud. We reasoned this, and did not run it.
