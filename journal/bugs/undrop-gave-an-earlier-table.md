# UNDROP after an acknowledged drop gave an earlier table

**Found by** an independent tester (a model).

**How it showed.** A node was cut off while it dropped a table, and still answered 204. An `UNDROP` through another node gave the rows of the name's previous table, 3 times of 3.

**Cause.** The home shard learns of a drop when it is settled, and a failed settlement is left to the sweeper.

**Fix.** The look-up first settles any drop that is pending on the name.

**Cost.** One more read of the home shard for an `UNDROP`.

**Test.** `NameIdentityTest#theLastDropCountsEvenIfItsSettlementWasLost`.
