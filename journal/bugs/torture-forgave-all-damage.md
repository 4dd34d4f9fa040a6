# Torture forgave every error that spoke of damage

**Found by** a review of the code (by a model).

**Cause.** `Torture` skipped each logged error with the word "damaged", on every node and in every run. A bug that damaged a sound disk, or took one for damaged, would have passed.

**Fix.** It forgives those lines only in the log of a node whose files the run has damaged.

**Cost.** None.

**Test.** `LoggedErrorsTest`.
