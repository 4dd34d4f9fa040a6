# A flood of new tables is never limited

**Found by** the developers' own benchmark, `bench noisy`.

**How it showed.** One tenant created about 1,000 tables a second, against a default limit of 100, and the other tenants' median commit took twice as long.

**Cause.** A default limit bound only a tenant whose requests had queued for a second. The flood's 256 callers never wait that long. Most of a create's cost falls on the shards, where the scheduler cannot see it.

**Fix.** While another tenant is active, DDL is delayed to its limit's rate after half a second's worth, and refused once it has waited for 20 s. We chose a delay, since not every stock client resends a create.

We ran the old and the new code alternately, three times each, on 16 idle cores:

    ./tallyhouse bench noisy --only table-flood --rate 500 --history-every 200 --seconds 10 --warm-up 25

| an honest commit of one file, in ms | before | after |
|---|---|---|
| p99 in the first quiet window | 48, 35, 39 | 33, 39, 25 |
| p99 beside the flood | 102, 49, 74 | 52, 27, 17 |
| p99 in the last quiet window | 15, 15, 17 | 13, 13, 15 |
| median beside the flood | 7.6, 7.1, 8.3 | 4.2, 4.3, 3.5 |
| tables created in 10 s | 9,738, 10,497, 9,326 | 1,307, 1,310, 1,303 |

The aim was 1.5 times the quiet p99, plus 1 ms. Two runs meet it against the first quiet window, and only one against the last. The nodes were still warming up, so the true quiet value lies between those two.
The new code also had a first form of the change to the window for short requests.

Those runs had our first form, which gave each request its time as it arrived. An independent tester (a model) showed that it charged every copy that the Java client sends while it waits,
and that a credential's flood could hold off its own revocation. `DdlQueues` now charges a request as it begins, and drops one whose client has left. Changes of credentials do not queue there. We did not time this form.

Another tester (a model) then showed that a job on one node kept the other nodes in debt for ever, and that a limit which the operator had set still refused a revocation.
Each node now always has a tenth of the rate, and a revocation is charged but never refused. `LimitsTest#aFloodOfDdlOnAnotherNodeShutsOutNeitherThisNodesNorARevocation` covers both.

**Cost.** Beside others, a tenant creates 100 tables a second unless its limit is raised. A crowd of tenants, and huge commits, [still raise the p99](noisy-neighbours.md).

**Test.** `LimitsTest#aFloodOfDdlIsSpacedOutBesideAnotherTenantAndRefusedOnlyWhenFarAhead`. An older case there required that 50,000 creates pass beside another tenant. It now shows its rule with restores.
