# For an hour after a recovery, no transaction could commit

**Found by** an independent tester (a model).

**How it showed.** On a cluster that was started from copied directories, every new COMMIT failed as one whose outcome is unknown. No release had this.

**Cause.** Our fix that ends a transaction once gave all its endings one key, which had no date. So the ledger could not tell that it came after the rebuild.

**Fix.** The key carries the id of the transaction, which is a UUIDv7.

**Cost.** None.

**Test.** `ReleasedBackupIT` commits a transaction after its restore, and failed before the fix.
