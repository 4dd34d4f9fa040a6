# A tenant id that was issued again could still do harm

**Found by** a developer (a model), from the code that [the wait for new tenants](old-backup-twice-reissues-tenant-ids.md) left. An independent tester (a model) found the last row. All are shown in unit tests only.

| how it showed | fix | test |
|---|---|---|
| A rebuild with the clock behind its copy repeats ids too, and had no wait, so a node's lease could let a lost token in. | It waits as well. | `TenantIdsTest#norIfTheClockIsBehindTheCopy` |
| If the review took over 50 s, a new tenant could get the id of one that its home still had. | After such a rebuild, new tenants wait until the review has passed those ids. | `#anOldCopyIssuesNoIdUntilTheReviewHasPassedTheLivingTenants` |
| A node kept a lease by the id alone, and asked the home that the first token named. A lost token so locked out the new tenant. | Leases go by id and home. | `#aLostTenantsTokenDoesNotLockOutOneThatHasItsIdInAnotherHome` |
| `tenant create` gave up after 30 s of the wait. | The client keeps trying for 90 s, for this refusal only. | `RestTest#aNewTenantOutwaitsTheRefusalThatFollowsARestore` |

**Cost.** After such a rebuild, no tenant can be made while any shard is down. The registry has one more row.

**What is left.** Ids can still repeat. A node that cannot reach a token's home serves its pinned reads unless it has heard that the secret ended, and a lost token is no exception.
That reaches nothing of the new tenant. Every pin and storage key names one table by its id, and each tenant's table ids start at a random number, so the lost ones name no table that the new tenant has.
The routes that would tell its ids all need the keyring. `TenantIdsTest#theTwoShareNoTableIds` checks the ids.
