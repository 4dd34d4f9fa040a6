# A rebuild chose rows that nobody could copy

**Found by** a review of the code (by a model), after [the same fault at an upgrade](upgrade-chose-damaged-rows.md).

**How it showed.** One node is gone, the second has every command and a damaged file, and the third is too far behind to mend it. The rebuild took the second, although the third had the only rows that could be copied.

**Cause.** The choice looked only at the logs.

**Fix.** A rebuild takes the best of the sound copies. That alone would have lost commands where the better copy was about to be mended, so it is refused while mending has a source. It is also refused if every
copy is damaged, unless the group has one node. The chosen replica checks its rows once more when it gets the order, since its last check may be a day old and the others give up their rows for it.

**Cost.** A rebuild reads each chosen copy once. Replicas' answers gain a field.

**Test.** `DamagedCopyTest`.

## The check had to fit in 30 s

A reader (a model) noted that the order's call timed out after 30 s. The rebuild of a large shard went on, but the command reported a failure. The call now waits for up to an hour, and still fails at once if the connection is lost.
`DamagedCopyTest#itWaitsForALongCheckOfTheRows` failed without that. The command line asks again after two minutes and gives up after twenty, which we did not run.

## A lead that did not hold: the damaged log

A shared log with a wrong checksum is set aside at once, though it may hold the only running copy of some commands. We tried that case. Nothing is lost in silence: the log is kept whole as `log.damaged`, the group
stops and says so, and it has every command once the other holder returns. Waiting would not help as it does for rows, since no peer can mend a log's record of its votes.
`DamagedCopyTest#aDamagedLogIsKeptAndTheGroupWaitsForTheOtherCopyOfItsCommands` shows it.
