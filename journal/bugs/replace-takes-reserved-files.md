# A staged replace took files that a pin had reserved

**Found by** an independent tester (a model), on the catalog.

**How it showed.** A pin with `reserve` was granted on the old head while a large replace was landing, and the replace then removed its files.

**Cause.** A large commit checks all its parts and then writes them, over many commands. Taking a pin did not wait for it.

**Fix.** A reserving pin first helps the landing commit to its end, as other commits do, and so gets the new head. Other pins do not wait.

**Cost.** A SQL write may wait for a large commit before it starts, and not only before it lands.

**Test.** `ConflictsTest.aReservationWaitsForAReplaceThatHasBegunToLand`, which failed before the fix.
