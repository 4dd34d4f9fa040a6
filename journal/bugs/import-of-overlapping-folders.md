# Importing a folder after one inside it doubled rows

**Found by** an independent tester (a model), before the command was released.

**How it showed.** `import t views/day=1` and then `import t views` both succeeded, and the table had that day twice. Two metadata files of one Iceberg table had the same effect. The manual says that files which were already added are refused.

**Cause.** An import read only the log of its own source path, although the files had the same ids in both logs.

**Fix.** It now reads all the logs of that table. It refuses files that another import has committed, or whose commit is in doubt. Each source keeps a log of its own, so that separate folders can be imported at once.
Two overlapping imports that run at the same time still do not see each other.

**Test.** `CommandOutcomesIT#anImportWhoseReplyWasLostIsNotMadeTwice`.
