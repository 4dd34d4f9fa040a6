# An engine's delete dropped rows whose nulls nobody had counted

An independent tester (a model), on the clients, suspected it after finding the same for NaN. We reproduced it with Iceberg's Java library: a file had the bounds `a` to `a` for `name`, and a null count for another column only.
`DELETE WHERE name = 'a'` removed the whole file without reading it, and would so have removed its null rows.

Iceberg's strict evaluator takes a column that is absent from the null counts for one without nulls. We cannot invent a count, since engines answer `count(name)` from it. So manifests and plans now show no bounds for a column of a data file that has no null count,
unless the column is required and at the top level. That goes by the snapshot's own schema, so that a list which is made in memory always has the same bytes.

Engines that read manifests cannot prune by such a column. Stock writers count nulls, and our own pruning is unchanged. `UncountedNullsTest` shows it.
