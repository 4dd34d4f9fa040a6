# now() followed one machine's clock

**Found by** the developers (models), by reasoning.

**How it showed.** In a test whose agreed clock is 1,000 hours from the machine's, `now()` gave the machine's time. A `DELETE` by age would remove
other rows. No whole node was run on a wrong clock.

**Cause.** DuckDB reads the system's clock itself.

**Fix.** If the two clocks differ by over a second, the statement gets macros in place of each function that gives the present. `uuidv7()` is still
dated by the machine.

**Cost.** None while the clocks agree.

**Test.** `MendedExpressionsIT#thePresentIsTheClustersAndNotTheMachines`.
