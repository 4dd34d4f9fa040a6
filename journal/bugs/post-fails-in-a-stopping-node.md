# A post that waited in a stopping node failed as an internal error

**Found by** `./tallyhouse torture --all --seconds 3600 --seed 107` on `ef541760`, at a load average of 100 to 190.

**How it showed.** The run had 94 faults and 182,001 acknowledged commits, a clean audit, and kept every promise but one: seven errors stood in the nodes' logs.
Each was a `RejectedExecutionException` for a post of events, while its node was being stopped. No row was lost or doubled.

**Cause.** The threads that encode events were shut down while posts still waited for them, and nothing turned their refusal into an answer.

**Fix.** Such a post now gets 429, since nothing of it has been committed, and its client goes to another node.

**Cost.** None.

**Test.** `EncodersTest#aTaskThatComesAfterTheStopIsToldToTryAgain` failed before the fix. The hour of torture was not run again after it.
