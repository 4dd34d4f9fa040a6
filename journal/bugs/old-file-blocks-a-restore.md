# A file that an earlier release accepted blocked its table's restore

**Found by** an independent tester (a model).

**How it showed.** A map with a key twice, or a file with ids for only some columns, made the tenant's restore fail.

**Cause.** Saved files were committed as new ones, under the rules for new files.

**Fix.** A restore's commits skip the checks of columns. Their entries are the saved table's.

**What it costs.** Nothing. A restore no longer reads footers or decodes maps.

**Test.** `ColumnIdentityIT#aRestoreMayCommitAFileThatOnlyEarlierReleasesAccepted`.
