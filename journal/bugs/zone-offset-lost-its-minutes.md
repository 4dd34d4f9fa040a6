# The zone UTC+05:30 lost its minutes

**Found by** an independent tester (a model).

**How it showed.** Noon `AT TIME ZONE 'UTC+05:30'` became 07:00 UTC. Casts and `strptime` did the same.

**Cause.** DuckDB maps such a name to one of the zones `Etc/GMT`, which have whole hours.

**Fix.** `ZoneOffsets` spells it `GMT+05:30`, which DuckDB reads exactly. That covers `timezone`, explicit casts, `strptime` with a constant format,
and writes to a `TIMESTAMPTZ` column. A comparison with such a bare string is refused, since the tree does not say whether it is a time. Other
implicit casts, and casts inside lists and structs, are not covered.

**Cost.** Text is searched once more before it is cast. This was not timed.

**Test.** `MendedExpressionsIT#isAnsweredRightly` and `#aWriteKeepsTheMinutesOfAZone`.
