# Torture forgave a fault's errors for the rest of the run

**Found by** a reviewer of the tests (a model).

**How it showed.** By reading. Once any disk had been full, every later "No space left" was passed over, and likewise "damaged" on a node that had been damaged.

**Cause.** The logs were read once, at the end, when their times could not be trusted.

**Fix.** They are read after each fault, and a fault excuses errors for two minutes. In half an hour of seed 4200, all seven such errors came during their fault or seconds after it, so the gap had hidden nothing there.

**Cost.** The logs are read more often.

**Test.** `LoggedErrorsTest#aFaultExcusesNoErrorThatComesLongAfterIt`. It tests a new class, so it was not run on the old code.
