# A tenant with 100 credentials could not be restored by itself

**Found by** an independent tester (a model).

**How it showed.** `restore --tenant` copied every table, failed with "a tenant has at most 100 credentials", and deleted the copy.

**Cause.** The new tenant's `default` took a place, though the saved tenant had revoked its own.

**Fix.** If the saved credentials need every place, the restore revokes that `default` first.

**Cost.** None.

**Test.** `PartialRestoreIT#aTenantWhoseKeyringHasNoRoomForADefaultComesBackWithout` failed without the fix.
