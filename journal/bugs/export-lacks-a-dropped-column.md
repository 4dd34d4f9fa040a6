# The export of an earlier snapshot lacked a dropped column

**Found by** an independent tester (a model).

**How it showed.** `export --tag` of a snapshot from before `DROP COLUMN` left that column out, or gave NULLs if its name had been added again. SQL's `AT (VERSION => ...)` had the values.

**Cause.** `export` and `read` used the listing's schema, which is the table's present one.

**Fix.** Both read by the schema that the pin gives, as SQL does. The Java client's `rows` keeps the present schema, which its manual promises.

**Cost.** One more request for each command. Conditions on such a snapshot use its own names.

**Test.** `SqlCommandIT#anEarlierSnapshotIsReadAndExportedWithTheColumnsThatItHad`.
