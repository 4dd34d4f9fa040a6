# Two stray quotes merged rows that looked like prose

**Found by** a review of known bugs, and shown by an independent tester (a model).

**How it showed.** Four lines, one with `"Works well, I think` and a later one with `27"`, gave two rows and a 200.

**Cause.** The reader guessed from spaces and punctuation that the lines were one cell of prose, and never doubted a file of one column.

**Fix.** The request is refused until `quote` is set if a line that a quoted cell swallows could be a record, unless the file has already shown that it quotes cells. A first version asked that every line have exactly the header's width, which the tester's comma defeated.

**Cost.** Some valid files with cells of several lines now need `quote=double`. Several inputs of `aCellOfSeveralLinesThatAreNoRecordsNeedsNoOption` were of that kind, and left it.

**Test.** `ExportedFilesTest#aStrayQuoteSwallowsNoRecordOfANarrowFile` and `#aStrayQuoteHidesNoLineOfAnotherWidth`.
