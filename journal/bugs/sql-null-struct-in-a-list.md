# A null struct in a list hid its neighbours from IS NOT NULL

**Found by** the [audit of posted files](damaged-bloom-filter-hides-rows.md), which turned down a sound file from DuckDB. We first took that for a fault of the audit.

**How it showed.** After `CREATE TABLE t AS SELECT [NULL, {k: 1}] AS v`, the condition `v[2].k IS NOT NULL` matched no row.

**Cause.** DuckDB 1.5.6 counts a null struct in a list twice in its fields' counts of nulls. Where that makes a count equal to the number of values, its optimizer takes
the field for always null. SQL writes its files with DuckDB, so plain use met this.

**Fix.** A scan passes a list of structs through `list_transform`, which drops its statistics. That also covers the files that are already stored, as mending the footer would not.
The catalog keeps no counts for fields in lists, and DuckDB makes no use of those in maps.

**Cost.** Such a list is copied when it is read, and a struct around it is read whole. Neither was measured. The stored count is still too high, so a DuckDB that reads the file by itself can be misled.

**Test.** `NamesAndNestedTypesIT#aNullStructInAListHidesNoOther`.
