# An old backup that was brought back twice issued a tenant's id again

**Found by** an independent tester (a model), from the code. A reviewer (a model) showed it in a unit test. It was not run on real nodes.

**How it showed.** The registry went back twice to one copy that was over 27.5 hours old, and the first tenant after each got the same id. The ids had to be ahead of the clock, as they are for months after a rebuild.

**Cause.** A rebuild skips 100 ids for each second of its gap, but at most ten million, from the later of the last id and the clock. Past that bound, and ahead of the clock, nothing in the sum depended on the time.

**Fix.** The rest of the gap now counts at one id a second, so the ids keep their lead. A clock that is far ahead still adds at most a billion in all.

The first attempt added this to the last id. A registration that 0.2.0 had logged after a rebuild could then have been replayed with another id than was acknowledged. So the sum is a floor in a row of its own, which only this release's registrations heed.

**Cost.** The registry gains a row. A clock that is behind the copy still gives the same ids, as [for snapshots](two-rebuilds-issue-the-same-ids.md).

**Tests.** `TenantIdsTest#aCopyOfAnyAgeThatIsBroughtBackTwiceIssuesNoIdAgain` failed for 28 hours and for 100 days without the fix. Two more tests there guard the replay and the bound.

## More tenants than seconds

An independent tester (a model), on the operator's tools, brought a backup of 30 hours back twice on real nodes, 40 to 80 s apart, with 200 new tenants after each. In two runs 159 and 118 ids were issued again.
Past 27.5 hours the floor moves by one id a second, and not by a hundred. A hundred a second for any age would use up the 31 bits in 250 days, so only a rate between the two is left to try; it was not tried.
Whether an old token reaches the new tenant was not tested. Its secrets' serials are drawn at random, which should prevent it.
`TenantIdsTest#evenIfMoreTenantsThanSecondsCameBetweenTheTwo` was the expected failure, until [the last fix](#new-tenants-keep-pace-with-the-skip).

## A lost tenant's token could fit the next

**Found by** a developer (a model), from the code.

The random serials do keep a lost secret out of the new tenant's keyring. But a node trusts the keyring that it last read for up to 50 s, and keeps it by the tenant's id alone.
So a node that ran on through the second rebuild honoured the lost tenant's tokens as the new tenant's.

**Fix.** After the registry has gone back to a copy of over 27.5 hours, or to nothing, new tenants get 429 for 50 s. Every such lease has ended by then.

**Cost.** That wait, and one more row in the registry.

**Test.** `TenantIdsTest#aLostTenantsSecretDoesNotFitTheOneThatGetsItsId`. The other tests there now wait too, and the expected failure makes more tenants to match. It was not run on real nodes.

The id itself can still repeat. The wait also does not cover a clock that is behind the copy.

## New tenants keep pace with the skip

**Fix.** After such a rebuild, the registry makes no more tenants than seconds have passed, and answers the rest with 429. A later rebuild from the same copy skips one more id for each of those seconds, so it passes them all.
With the clock behind the copy, the skip now grows by one a second too.

Two other ways were weighed, and not built. A higher rate only moves the bound, and uses up the 31 bits sooner. A random skip makes a repeat unlikely, but also possible where it now is not.

**Cost.** A cluster that was restored an hour ago can have made only 3,600 tenants since. The registry has one more row.

**Test.** `TenantIdsTest#evenIfMoreTenantsThanSecondsCameBetweenTheTwo` now asks for 200 tenants as fast as it may. Two tests that need a repeated id now get it from a clock that repeats.

**What has no fix.** Two starts from one copy differ only in their clocks. If the clock is set back between them, they issue the same ids.
Nor can the second know what the lost history skipped at its own reboots and rebuilds, so it can meet those ids by chance. [No token or key fits](repeated-tenant-id-does-harm.md) even then.
