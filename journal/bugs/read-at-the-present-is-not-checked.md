# COMMIT did not check a read at the present time

**Found by** an independent tester (a model).

**How it showed.** A transaction read a table `AT (TIMESTAMP => now())`, and then overwrote another's update with no conflict.

**Cause.** Every `AT` clause took a pin of its own, whose reads were not recorded.

**Fix.** In a transaction, the present means the transaction's snapshot. What a failed statement read was not recorded until a later fix gave errors
a token too.

**Cost.** The clause's expression is worked out twice in a transaction.

**Test.** `PostgresTransactionsIT#aReadAtThePresentIsCheckedLikeAnyOther`.
