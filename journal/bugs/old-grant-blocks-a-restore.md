# An old grant blocked its tenant's restore

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** With the grant `read:app."orders"`, or one with a trailing space, `restore --tenant` copied every table, failed, and deleted the new tenant. Release 0.4.0 restores the latter.

**Cause.** The new rule on names refuses them as invalid, and `PartialRestore.copy` passed over only conflicts.

**Fix.** A credential that is refused for what it is, whatever the rule, is left out and named. Dropping only the bad grant would be wrong, since a credential with no grants reaches the whole tenant. Its secret is new in any case, so making it again by hand costs no client anything more.

**Test.** `PartialRestoreIT#aGrantThatOnlyAnEarlierReleaseAcceptedCostsOnlyItsCredential`.
