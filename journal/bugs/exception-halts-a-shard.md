# An exception in a command halted every replica

**Found by** a review of the code (by a model), when the shared log was built. One such input had been met and fixed.

**Cause.** A command's writes went straight to the rows, so after an exception the only safe thing was to halt. All replicas run the
same command, and meet it again after a restart.

**Fix.** `DraftRows` holds a command's writes until it returns. If it throws, every replica drops them, logs the error and answers that the outcome is
unknown, which is never a lie, even for a later step of a large commit. Tidying does this for each table, and lets one that fails rest for an
hour. What may differ between replicas still halts, since refusing on one would fork it: a failed read, a row that does not parse, an unknown
command, or an `Error` such as a full heap. An undo log would have been shorter, but costs a read for each write.

A seeded fuzzer sends commits, pins and restores with awkward numbers and texts, between rounds of cleanup. It found no exception in 600 seeds with the guard switched off. Two more make every request
that a tenant can make of its home shard, and every command of the ledger of queries, late, twice and in any order. They found no exception in 300 and 40 seeds. With one planted in each
machine, 12 and 5 of 40 seeds failed. The operator's commands to the registry have only the guard.

**Cost.** Each write passes through one more sorted map. Not measured.

**Tests.** `ShardMachineTest` for the guard, which failed with it switched off, and `HostileCommandsTest`, `HostileNamesTest` and `HostileQueriesTest`, which take `-Dseeds=N` for longer runs.
