# The store did not recover in an hour of torture

**Found by** `./tallyhouse torture --all --seconds 3600 --seed 107` on `9c81a13a`, at a load average of 70 to 200.

**How it showed.** Near the end, writes got 429 for six minutes, and all three store nodes said that they were "catching up after a restart". The verdict had 75 breaches of
"the cluster recovers, and its audit is clean", and two of "a credential works until it is revoked, and not a minute after".

**State.** Open. The cause has not been looked for, the run has not been repeated, and there is no test.

**What the log shows.** Commits stopped at a `POWER_OFF_ALL` at 3,395 s, and never resumed. In both breaches on credentials, node3 answered 404 to a key that had been revoked over two minutes earlier.
