# A test of racing creates ran out its own deadlines

**Found by** `NameIdentityTest`, once, at a load average of 160.

**How it showed.** Of 80 racing creates, one loser got `UNAVAILABLE` in place of `ALREADY_EXISTS`.

**Cause.** It is the test's. A request that waited for a reserved name moved the shared clock and did not sleep. So the waiters used up the holder's four seconds, and their own attempts, while one thread was off its core.
Some 4,600 plain repeats did not show it, and nor did a delay of 20 ms for every command. With random delays of up to 10 ms, 54 of 60 runs failed.

**Fix.** Racing threads wait in real time, as a node's do. With the same delays, none of 60 runs failed. The assertions are unchanged.

**Cost.** None.

**Test.** `NameIdentityTest#andHoweverTheirCommandsAreDelayed` has those delays.
