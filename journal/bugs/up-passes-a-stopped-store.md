# `up` exited with 0 though the store was stopped

**Found by** a reader (a model).

**How it showed.** The only node had lost its `store` directory. `up` waited for a minute, and then reported success.

**Cause.** It took a stoppage for an obstacle only if a shard had no leader, and stopped asking `/health` after the minute that it allows for catching up.

**Fix.** While the cluster names a stopped part, `up` goes on asking `/health`, which a stopped root alone does not fail. If every node answers and one stays unwell for 20 s, it prints the cluster's explanation and fails.

**Test.** `UpAndDownIT#upFailsIfOnlyTheStoreIsStopped` failed without the fix.
