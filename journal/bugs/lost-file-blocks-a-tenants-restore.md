# One lost file made its tenant impossible to restore

**Found by** an independent tester (a model).

**How it showed.** The restore called the backup damaged, and deleted the new tenant with its healthy table.

**Cause.** A table's copy required every file, and never looked at the backup's list of lost objects.

**Fix.** The copy leaves out lost files, the posted files of lost packs, and the data files to which a lost delete file may apply, since their deleted rows would come back. The command names them all, and exits with 1.

**What it costs.** Two more passes over the saved entries of a table that has a loss.

**Test.** `RestoreFaultsIT`.
