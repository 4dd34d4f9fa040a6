# A statement on a slow node left a pin behind

**Found by** a developer (a model), from two tests that failed at a load average of 200.

**How it showed.** `QueriesIT` found a pin two minutes after its query had ended, and `ErasureIT` found a deleted value still
in the store. The nodes' data were gone by then, so that both had this cause is an inference.

**Cause.** The client joins a request that is silent for half a second with a twin. Each took a pin, and the statement knew
only one. The other kept its snapshot, and for a write kept compaction off its files, for ten minutes.

**Fix.** A pin is asked for once, through the worker's own node. If the outcome is unknown, the statement is tried again, and
only then can a pin be left to its lease.

**Cost.** A failover during that request costs the statement one of its twenty tries.

**Test.** `SqlRerunsIT#aStatementLeavesNoPinHoweverSlowlyItIsAnswered`.
