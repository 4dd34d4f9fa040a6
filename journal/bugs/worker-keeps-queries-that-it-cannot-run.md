# A worker kept queries that only others could run

**Found by** an independent tester (a model), who filled one disk of three.

**How it showed.** The full node went on claiming queries, tried each for five minutes and failed it, beside two idle workers.
In our own run, 3 of 12 small `SELECT`s were still stuck after a minute.

**Cause.** A worker asked only whether its disk [failed or hung](worker-with-bad-disk.md). It also spent all 20 tries itself, as if every fault
were the whole cluster's. A cut link to a table's leader, or too little disk for a spill, holds a query in the same way.

**Fix.** A worker takes nothing while its disk has less than `replication.reserved-bytes` free. After any failure that may pass, it hands the query
back, and names it in its beats for a pause that grows to 30 s. The ledger gives a beat none of the queries that it names, so others can take the query at once,
and a lone worker still tries again. A query ends after 20 attempts and five minutes, since many workers could use up the attempts in seconds.

We considered three other ways, and built none of them:

- Taking nothing below `sql.reserved-bytes` would stop all SQL when every disk is nearly full, although small queries still work then.
- Taking nothing for a while after a failure would let one tenant's failing queries idle every worker.
- Recording the failed workers in the query's row needs timers in the ledger, which the beat already provides.

**Cost.** A retry loses the first worker's cache and waits its turn in the queue. It no longer holds a slot while it pauses. A worker behind a cut link
still spends its client's 30 s on a query before it hands it on. With one link cut, such queries finished elsewhere after 31 to 42 s.

**Test.** `QueriesIT#aWorkerWhoseDiskIsFullTakesNoQueries`; `FailedAttemptsTest#aQueryThatOneWorkerCannotRunGoesToAnother`,
`#aBeatPassesOverTheQueryThatItHandsBack` and `#aQueryThatNoWorkerCanRunIsEnded`.

## Two gaps in that fix

**A query that was handed on early lost its pins.** The fix's author (a model) saw this in the code. A pin lasts ten minutes, and a worker extends it to a day only after 5 s, to spare short queries that write.
Nobody renews the pins of a query in the queue, so one that was handed on sooner and then waited ten minutes failed with 410. The same was already true of a worker that died in those 5 s.

An attempt that fails in a way that may pass now extends its pins. A dead or cut-off worker cannot, so a rerun also asks for its pins first, and starts over on new snapshots if one has ended. That is safe, because no row
is shown before a query finishes, a saved change is only ever resent, and a write stays bound to its table. It replaces the same rule for reads after a rebuild. It costs a rerun one more request for each pin.
Taking every pin for a day was rejected, since a crash before the checkpoint would then keep compaction and erasure off a table for that long.
The tests are in `LateRerunsIT`. They read a pin's end, or release it, instead of waiting ten minutes.

**An old query got no five minutes.** An independent tester (a model) found that they were counted from the query's first start, so a long query failed in a shorter outage. They now count from its tenth attempt,
because the first few reruns may come from restarts hours earlier. They go by log time, which a power cut does not use up. The test is `FailedAttemptsTest#neitherAQuerysAgeNorAPowerCutShortensTheOutageThatItOutlasts`.
