# Restores gave back access that had ended

**Found by** an independent tester (a model).

**How it showed.** `restore --tenant` set a trust that a later backup recorded as revoked, in a tenant that served at once, and printed nothing of it. It turned a narrowed, expiring `default` into a lasting admin.
A whole restore into release 0.5.0 took its credentials from a newer backup, and that release ignored their expiry.

**Cause.** Only the whole restore looked at newer backups, and it did not ask whether the cluster knew their terms. `default` was skipped, since every new tenant has one.

**Fix.** Both restores take access from `AccessRecords`. A tenant gets the credentials and the suspension of the newest backup in which it is alive. `default` gets its recorded terms, or is revoked. A whole restore leaves out what the cluster's level cannot enforce. Whatever is left out is named.

The newest record is not enough for a trust. It has no secret to renew, so one that was revoked after the last backup would work at once. It is set only if the original tenant still has it in this cluster.

**Cost.** After a deleted tenant's restore, its trusts must be set again, with the terms that the command prints.

**Tests.** `PartialRestoreIT#aTenantGetsNoMoreAccessThanTheNewestBackupRecords` and `PeopleIT#aRestoredTenantHasATrustOnlyWhileItsOriginalDoes` failed before. `AccessRecordsTest` covers the levels, and fails when a credential gains a term.
