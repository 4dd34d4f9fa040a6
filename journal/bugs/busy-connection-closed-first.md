# A busy connection was closed before idle ones

**Found by** an independent tester (a model).

**How it showed.** At the limit on connections, the one that ran a long statement was closed first.

**Cause.** A connection counted as used only when a statement began or ended.

**Fix.** Both SQL ports tell `FairConnections` which connections are at work.

**Cost.** None.

**Test.** `FairConnectionsTest`.
