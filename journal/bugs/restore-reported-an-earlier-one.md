# A restore into a used cluster reported an earlier restore as its own

**Found by** an independent tester (a model).

**How it showed.** A restore was killed at its very end, and the cluster was used. A later restore of that backup exited with 0, and said that tenants were suspended when they were not. No release had this.

**Cause.** The kept report, which lets an interrupted restore finish, was given to any later run.

**Fix.** At first only a run with the same choice of `--resume` got the report, but that run still exited with 0 however much had been written. Now it does so only if every tenant has been suspended ever since the restore, which their audit logs show. Otherwise it finishes the restore's last steps, and fails with a message that has the report's two times.

**Cost.** A restore with `--resume` that dies at its very end cannot be made to exit with 0.

**Test.** `RestoreFaultsIT#aSecondRunIsNoSuccessIfTenantsHaveBeenLetInSinceTheFirst` failed without the fix.
