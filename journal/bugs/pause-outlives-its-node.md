# A pause of a table's writers outlived the node that asked for it

**Found by** an independent tester (a model), by reading the code. A unit test confirmed it.

**How it showed.** A restore or a SQL replacement that writers have overtaken twice pauses them for twice its last attempt and one second more, up to 30 seconds.
If its node died then, that table's writers waited or got 429 until the pause ended, although commits should resume within 2 seconds of a node's death. Nothing was lost.

**Cause.** `WriterPause` asked for the whole pause at once, and the shard does not know who holds it.

**Fix.** The node asks for 1.5 seconds, and renews that every 0.4 until the pause has had its length. The command is the same as before. A late renewal only loses the attempt, which still compares and
swaps the head. So that late renewals cannot [starve](sql-replacement-starves.md) the change, the lease doubles with each further attempt.

**Cost.** A paused table adds 2.5 entries a second to its shard's log. A node that dies in its second paused attempt holds the writers for 3 seconds, in its third for 6, and so on up to the old 30.

**Tests.** `BusyRestoreTest#commitsResumeWithinTwoSecondsOfTheDeathOfASlowRestore` was expected to fail, and passes. Its node now really falls silent.
`#aLiveRestoreKeepsItsPauseBeyondOneLeaseAndThenEndsIt` covers the renewals.

On three nodes of an overloaded machine, three restores of 21,000 files each landed beside a steady writer, in 2 to 5 seconds. The node of a fourth was killed once the writer had waited for 0.8 seconds,
and the writer went on 2.0 seconds later. That was one run, and the old code was not run beside it.

**A second fix.** The lease doubled after every lost attempt, though only a late renewal calls for that. It now doubles only once a renewal has ended after the lease before it may have lapsed.
`BusyRestoreTest#soDoTheyIfItDiesInALaterAttempt` was expected to fail, and passes. `#aLeaseGrowsOnceARenewalHasComeTooLate` guards against starvation.

**A third fix.** `ALTER COLUMN ... TYPE VARCHAR` took its whole pause with a pin, and a restore's lease still grew while its shard answered slowly. The node that takes a pin now renews its pause in the same short leases.
Renewals no longer wait for each other's answers, so slow answers leave no gap, and the lease never grows.

The price is that a node which stalls for over a second loses its attempt each time. A restore that loses all of them gets 503, and can be sent again. To bound what a tenant adds to the logs, a node renews 32 of its pins' pauses at once, and takes further ones whole.

`MainPathIT#aPinsPauseOfWritersLastsWhileItsNodeLivesAndNoLonger` kills a real node after the request that SQL sends. `BusyRestoreTest#aSlowAnswerNeitherHoldsUpTheNextRenewalNorLengthensALease` replaces the test of the growing lease. Both failed before.
