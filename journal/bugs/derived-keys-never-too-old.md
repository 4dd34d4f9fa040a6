# A late request revived a secret, a tenant or a dropped table

**Found by** an independent tester (a model), on the core.

**How it showed.** A keyed replacement of a tenant's secret was sent again after `request-key.seconds`. It got 200, the retired secret signed in again, and the current one did not.
A late creation made a deleted tenant anew. A post with `create=true` that waited that long in a paused node brought a dropped table back.

**Cause.** All three reach the home shard under a key that the server makes. The shard looked for a time only in a key that was itself a UUIDv7, so a forgotten one counted as new.

**Fix.** The shard takes the time from the client's key at the end of a derived one, and a secret's key is now derived in that way. Only `bind` is exempt, since it changes nothing
and the table may still know the client's key.

**Cost.** A tenant's creation or new secret that was sent with a UUIDv7 before the upgrade is not recognised after it.

**Tests.** `TenantsTest#aResendThatHasOutlivedItsKeyRevivesNoSecretAndNoTenant` and `NameIdentityTest#aStagedTableGetsNoNameByAKeyThatIsDerivedFromOneTooOld` failed before the fix.
`ResendsIT#aKeyThatIsTooOldMakesNoTenantAndSetsNoSecret` covers the routes. The tester's scripts passed in one run each after the fix: none of 104 dropped tables came back.
