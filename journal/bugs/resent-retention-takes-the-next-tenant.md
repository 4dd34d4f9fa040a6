# A resent change of retention landed on the name's next tenant

**Found by** an independent tester (a model), on the [fix for resent changes to tenants](resent-deletion-takes-the-next-tenant.md).

**How it showed.** A keyed change to keep one snapshot succeeded. The tenant was deleted, another took its name, and the request was sent again. The new tenant got that
retention, and its table's first snapshot expired within 20 s. A request that was first answered 404 did the same once the tenant existed.

**Cause.** `Tenants.setRetention` looked the name up for each copy, and kept the key in that tenant's home shard. The key ended with the tenant, and a 404 kept none.
An operator's requests to create, rotate and revoke a credential found their tenant in the same way. An independent tester (a model), on the core, showed those three on a real cluster.

**Fix.** The registry's command `bind_tenant` keeps, under the key, which tenant had the name, or that none did. All four requests go to that tenant, and get 403 once it is deleted.

**Cost.** One more log entry and row in the registry for each such keyed request.

**Tests.** `ResendsIT#aResentChangeOfRetentionSparesTheNextTenantOfItsName` failed before the fix. `#aChangeOfRetentionThatFoundNoTenantSparesOneThatIsMadeLater` and
`#anOperatorsResendGetsNoCredentialOfTheNextTenantOfItsName` were run only after it.
