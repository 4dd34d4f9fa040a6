# A backup cut a busy table to one commit in ten seconds

**Found by** an independent tester (a model). A table that took 130 posts a second fell to 2 commits in 20 s, about 370 s into a backup, while `status` was healthy.

**Cause.** [The rule on arrears](cleanup-falls-behind-for-good.md) counted a backlog's growth, and never asked whether its chore could run. A backup shows the collector nothing. An absent worker and a store that refuses deletes had the same effect, and so had retained history while tidying was busy with a table's bounds.

**Options.**

- Asking whether a backup holds the shard mends one reason of many.
- Slowing only a table whose own backlog shrank lately covers every reason. But it also frees a table that waits minutes for overloaded workers, which is the case that the rule is for.
- We chose evidence from the whole shard, with an exception for each table. `ChoreProgress` records when a worker last merged or deleted anything in the shard. After two minutes without that, a debt is forgiven. So it is when the table's own turn was refused or never ended. Expiry's debt is forgiven whenever a step has done all that it may.

A debt is forgiven and not just suspended, or writers would be slowed the moment that a backup ended. They are slowed again only if they outrun the chore for five more minutes.

The limits of a tenant had the same flaw when no worker claimed its collection, and use the same record. Our first version also hid that backlog from the pace of a full node, which `HousekeeperTest` caught.

**Limits.** It needs level 6. A table that was already slowed stays so for up to two minutes after its chore stops. While a chore cannot run, its backlog has no bound but the disks. A chore so slow that it finishes nothing in a shard for two minutes counts as stopped.

**Cost.** One small row is written with each merge and each batch of deletes. It is read only for a debt over the limit, and in surveys.

**Tests.** `ArrearsTest`. Two of its tests demanded that writers wait for a worker that did not exist. They now demand the same of a worker that is busy or too slow.
