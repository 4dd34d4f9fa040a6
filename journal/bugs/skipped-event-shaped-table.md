# A skipped event chose a new column's type

**Found by** an independent tester (a model). No release had it.

**How it showed.** With `on-error=skip`, an event whose time was unreadable was rejected, but its other fields still became columns. Its text beside others' numbers made a column text, so the greater of 9 and 10 was 9.

**Cause.** Types were guessed in one pass, and the event proved bad only in the next, against a guessed column.

**Fix.** A pass that finds more bad events now starts the guessing again without them, for new and existing tables alike.

**Test.** `SkippedEventsTest#norDoesOneThatOnlyANewColumnRefuses`.
