# A running query's result was called expired

**Found by** an independent tester (a model).

**How it showed.** Under disk faults, readers of a stream got 410 three times, twice while the query was still running.

**Cause.** Probably a worker that gave the query up had erased its pages before the record said so; we did not trace those runs. Any missing page was called expired.

**Fix.** A missing page of a running query gets 429, so the reader asks again and learns the query's real end.

**Cost.** None.

**Test.** `ResultsTest#aReaderWhoseStreamWasJustGivenUpIsToldToAskAgain`.
