# Torture would have missed a lost upload of a statement or a merge

**Found by** a reviewer of the tests (a model), by reading.

**Cause.** Both [start over](insert-outlives-tortures-orphan-grace.md) when their file is missing, since a sweep may have taken it. That is right for users, but it left no trace if the store had lost the file.

**Fix.** Both now log a warning that dates the file. Torture fails if the file was younger than the orphans' grace, unless a clock was stepped in the last two minutes. The first case still cannot be proven, as its logs lack this line.

**Cost.** None.

**Tests.** `LoggedErrorsTest#aMissingUploadIsForgivenOnlyIfASweepCanHaveTakenIt` has the rule. `SqlSweptFilesIT` checks that it can read a statement's real warning. No test reads a merge's.
