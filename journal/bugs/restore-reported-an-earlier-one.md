# A restore into a used cluster reported an earlier restore as its own

**Found by** an independent tester (a model).

**How it showed.** A restore was killed at its very end, and the cluster was used. A later restore of that backup exited with 0, and said that tenants were suspended when they were not. No release had this.

**Cause.** The kept report, which lets an interrupted restore finish, was given to any later run.

**Fix.** Only a run with the same choice of `--resume` gets it, and is told that nothing is restored again. That run still exits with 0, so the known issues list it.

**Cost.** None.

**Test.** Only the tester's script.
