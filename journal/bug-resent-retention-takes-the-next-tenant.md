# A resent change of retention lands on the name's next tenant (open)

**Found by** an independent tester (a model), on the [fix for resent changes to tenants](bug-resent-deletion-takes-the-next-tenant.md).

**How it shows.** A keyed change to keep one snapshot succeeded. The tenant was deleted, another took its name, and the request was sent again. The new tenant got that
retention, and its table's first snapshot expired within 20 s. A request that was first answered 404 did the same once the tenant existed.

**Cause.** `Tenants.setRetention` looks the name up for each copy, and keeps the key in that tenant's home shard. The key ends with the tenant, and a 404 keeps none.

**Fix.** None has been tried. The registry could keep, under the key, which tenant had the name, or that none did.

**Test.** `ResendsIT#aResentChangeOfRetentionSparesTheNextTenantOfItsName` is expected to fail. The case of the 404 has no test.
