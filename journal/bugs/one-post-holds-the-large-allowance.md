# One small post held up every tenant's large ones

**Found by** an independent tester (a model), on the clients. The slow post of many columns and partitions was known already.

**How it showed.** A new CSV column with a cell of 40,000 digits and a letter took 36 s, and the time grew with the square of the digits. The post held
the node's one large allowance, so another tenant's 4 MB got no answer. An 86 KiB post of 990 columns over 1,000 days took 51 s.

**Cause.** In the pattern `\d+\.?\d*` the two runs of digits can share a cell in every way. The wide post is a million column chunks, each with a fixed
cost. And nothing limited how long a task kept the allowance.

**Fix.** The pattern is possessive. Reading the other converters for the same mistake found one more: a map's keys were hashed as buffers, which a hash
table cannot order when they collide, so they are now compared as strings. A post is refused if its partitions times its columns pass 250,000. For whatever
is slow next, a task that has had the large allowance for 30 s ends with 429 as soon as another tenant waits.

A second large allowance was rejected, since it costs 256 MiB and two tenants fill it.

**Cost.** A post that needs over 30 s cannot land while other tenants keep sending large ones, and must be split. Time is looked at between values and
files, so one step that never ends would still hold the place.

**Tests.** `TextTest#longCellsThatAreAlmostNumbersTakeLinearTime`, `ValuesTest#aPostOfManyPartitionsAndManyColumnsIsRefusedAtOnce`, and
`EncodersTest#aLongTaskGivesUpTheLargeAllowanceOnlyForAnotherTenant`. Colliding keys were not reproduced, and have no test.
