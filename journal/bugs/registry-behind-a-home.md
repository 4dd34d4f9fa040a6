# After a backup, a new secret got 409 and a suspension did nothing

**Found by** a reading of the code (by a model), for the secret. The suspension was found by looking for the same mistake.

**How it showed.** The registry's copy was older than the tenant's home. A reset of the secret got 409, once for each reset that the registry had lost. A suspension was confirmed, and the tenant could still sign in.

**Cause.** The registry numbers these changes, and the home ignores a number that it has had. Only a rebuild moved the registry's numbers on.

**Fix.** The request reads the home's number first, and the registry passes it. Earlier commands carry none, so their outcomes are the same.

**Cost.** Two reads for each such request. While the home shard is down, it gets 429 and changes nothing, where it used to get 500 and take effect later.

**Tests.** `TenantsTest#aSecretCanBeResetAtOnceThoughTheRegistryHasLostEarlierResets` and `#aSuspensionHoldsThoughTheRegistryHasLostEarlierOnes` failed before the fix. No real backup was restored.
