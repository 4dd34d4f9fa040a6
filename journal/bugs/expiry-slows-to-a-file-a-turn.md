# Row expiry slowed to one file a turn

**Found by** an independent tester (a model).

**How it showed.** In a table of 12,000 files that each had an old row, expiry fell from 200 files a second to 0.15.

**Cause.** Each turn read again the files that already had their deletes. Once that took its 5 seconds, it stopped after one new file.

**Fix.** A worker remembers the last file that it has finished, for the rule and the day that it went by, and a turn's time begins after that file.

**Cost.** The place is in the worker's memory, so each worker that gets turns may read the files once. Each turn still lists the entries before its place.

**Test.** `RowExpiryTest#aLookThatTakesManyTurnsReadsEachFileOnce`.
