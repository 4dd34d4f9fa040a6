# PyIceberg's planned scans were refused for a filter on a `timestamptz`

**Found by** a developer (a model), and listed among the known issues.

**How it showed.** With `rest-scan-planning-enabled=true`, a filter that compared a `timestamptz` with a `datetime` got 400: "Text '2027-01-05T07:30:01.000006' could not be parsed".
The same filter worked with the time as a string.

**Cause.** PyIceberg 0.11 turns a `datetime` into microseconds since 1970 in UTC, and takes one without a zone to be in UTC. `TimestampLiteral.ser_model` then spells
that count with no zone, whatever the column's type. Filters demanded a zone for a `timestamptz`.

**Fix.** `ScanFilters` takes such a constant to be in UTC, which is what PyIceberg compares the rows with. Only plans do so: `T/files`, commits and the Java client still
demand a zone, since a person may mean another. The residual goes back as it came.

**Test.** `test_pyiceberg_features.py#test_a_planned_scan_takes_a_datetime_for_the_instant_that_it_names`, which failed before. It uses an offset of five hours, and files that are a microsecond apart.

**Since then.** PyIceberg [plans for itself](planned-scan-of-an-earlier-load.md), so this fix and its test have been removed.
