# A planned scan in Java read the table that had taken the name

**Found by** an independent tester (a model), with Iceberg's Java library.

**How it showed.** A table was loaded, two renames gave its name to another, and a filtered scan of the loaded snapshot returned no rows.

**Cause.** A request for a plan has only a name and a snapshot id, and native ids count from 1 in every table.

**Fix.** A load leaves a cookie that ties the name to its table, and a plan is made for that table. A later load that finds another table under the name is told to read manifests,
so one client's plans never have two meanings. A request with no such cookie, or with two, gets 400. A token for each table would need its own refresh, and turning plans off would have removed the feature.

**Cost.** A client gets plans for the first 32 tables that it loads, and a proxy must pass cookies on. Other callers of the route are not covered unless they give `table-uuid`.

**Test.** `PlanningModeIT#aScanReadsTheTableThatWasLoadedThoughAnotherHasItsName`, which failed before.
