# An engine's compaction stopped every consumer

**Found by** the design's author, who listed it as a known issue.

**How it showed.** A consumer that had taken all the compacted rows still failed until it was rebuilt.

**Cause.** The new files had no numbers, so their rows got the compaction's id, and every earlier offset was refused.

**Fix.** They get the highest number among the removed files, and only an offset below that is refused. A consumer that lags behind that is still stopped.

**Test.** `NewRowsIT#anEnginesCompactionStopsOnlyAConsumerThatLacksSomeOfItsRows`. `#aConsumerThatLagsBehindAnEnginesCompactionIsRefused` is expected to fail.
