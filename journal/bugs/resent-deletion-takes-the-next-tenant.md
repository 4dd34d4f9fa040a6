# A resent deletion took the name's next tenant

**Found by** a reading of the code (by a model), as a lead. The tests below then showed it on a real node.

**How it showed.** A keyed `DELETE` of a tenant, sent again after another had taken the name, deleted that one. A resent suspension, resumption, or change of limits or retention undid a later one.

**Cause.** These routes ignored `Idempotency-Key`. The Java client knew, and never resent them, but a copy could still wait in a paused node.

**Fix.** Their commands carry the key, and the registry keeps the first answer, a 404 included. Retention's key is kept in the tenant's home shard, so it ends with that tenant.
The client sends keys and resends, for `replaceSecret` too. The review after a rebuild also deleted by name, from a list that it had read earlier, and now names the tenant's id as well.

**Cost.** A row for each keyed request, for the lifetime of keys. Commands from before carry no key or id, so their outcomes are the same.

**Tests.** `ResendsIT#aResentSuspensionOrDeletionUndoesNothingThatCameAfterIt` and `#aResentChangeOfLimitsOrRetentionUndoesNoLaterOne` failed before the fix.
`TenantsTest#aDeletionOfOneTenantSparesTheNextOfItsName` covers the review's command.
