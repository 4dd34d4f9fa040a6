# A tenant's creation got 429 after the registry had taken it

**Found by** two independent testers (models), by reading the code. Tests of the gateway and the catalog confirmed it.

**How it showed.** The tenant's home shard had no leader. A new tenant or secret got 429, which says that nothing changed, but the registry had it, and the tenant was listed as `creating`.
A change of a tenant's retention could also get 429 after it had landed.

**Cause.** `Tenants.enrol` passed on the refusal of its second step. The route for retention passed on that of the read for its reply.

**Fix.** Both now answer 500, whose outcome is unknown. A resend finishes the change.

**Cost.** None.

**Tests.** `RefusedChangesTest` cuts ten kinds of request off at each of their steps. Creation and retention failed before the fix. Suspension, deletion, limits, credentials, drops and renames passed.
`TenantsTest#aSecretThatTheRegistryHasTakenIsNotSaidToHaveChangedNothing` failed too. Their shards are in memory; we did not run the case on a cluster.
