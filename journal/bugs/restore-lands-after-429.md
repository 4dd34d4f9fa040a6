# A restore got 429, and landed

## Who found it
An independent tester (a model), on the catalog.

## How it showed
The node that served a restore lost the other two while its commit was under way. It answered 429, and the table went from 6,001 rows to 1 when they came back.

## The cause
After any failure the route looked the table's name up again, to find a first answer. That look-up failed for want of a leader, and its 429 took the place of the commit's unknown outcome.

## The fix
The route finds its table once, before it starts, and nothing is read after an unknown outcome. Reading the other routes that change a table found no second case.

## The cost
None of its own.

## The test
`RefusalsTest#aRestoreThatLandsAsItsNodeIsCutOffIsUnknown`.
