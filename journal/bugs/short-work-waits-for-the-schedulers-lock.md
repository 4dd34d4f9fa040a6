# Network threads and appliers wait for a lock that long work holds

**Found by** an independent reviewer (a model), who saw them wait 141 ms for it in a burst of engines.

**Cause.** Every hand-over to the scheduler took its lock, and so did its carriers after each slice. Those run at nice 10, and one that lost its core while it had the lock stopped everybody.

**Fix.** Changes are [posted without a lock](../design/commits-first.md#the-schedulers-lock), and only carriers and the tick make them.

**Cost.** A carrier is woken even if no place is free. A refusal can now come a moment after the call, so a line that has been refused is remembered until the next tick.

**Our mistake.** A tick no longer waits for the queue, and `LimitsTest` relied on that. It failed once on a busy machine, and now waits for a job that it sends after its ticks.

**Test.** `SchedulerTest#nobodyWaitsForACarrierThatHasLostItsCoreWhileItHadTheQueue`.
