# An old grant blocks its tenant's restore

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** With the grant `read:app."orders"`, or one with a trailing space, `restore --tenant` copied every table, failed, and deleted the new tenant. Release 0.4.0 restores the latter.

**Cause.** The new rule on names refuses them as invalid, and `PartialRestore.copy` passes over only conflicts.

**Left to try.** Leave out and name such a credential too.
