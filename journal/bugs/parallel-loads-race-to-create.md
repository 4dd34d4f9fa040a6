# Loads that started together failed to make their table

**Found by** a tester (a model).

**How it showed.** Of three imports of different folders into a missing table, two failed with "Table already exists". So did `ingest --create` of Parquet. Nothing was lost, and a second run worked.

**Cause and fix.** Each looked for the table and then created it. The losers now load the winner's table, and check their files against it as they would have a moment later. Posts of text already did so.

**Test.** `CommandOutcomesIT#loadsThatRaceToMakeTheirTableAllLand`.
