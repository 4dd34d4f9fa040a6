# The review lifted a rebuild's suspension if the home's clock was slow

**Found by** an independent tester (a model), on five real nodes, against [the new suspension](rebuild-undoes-a-revocation.md).

**How it showed.** A home was rebuilt, its tenant resumed, and a secret revoked. After a second rebuild from that copy, with clocks ten minutes slow, the secret worked again.

**Cause.** The suspension's version follows the clock, so the registry's earlier resumption outranked it.

**Fix.** The suspension names its rebuild. A resumption copies that name from the home, which ignores one that names another. The review then marks the tenant as suspended in the registry too.

**What is left.** The name is the rebuild's floor, so it [repeats when that does](slow-clock-repeats-a-floor.md).

**Cost.** One field.

**Test.** `DoubtedAccessTest#anEarlierResumptionLiftsNothingThoughTheHomesClockIsSlow`.
