# Two stray quotes merged rows that looked like prose

**Found by** a review of known bugs, and shown by an independent tester (a model).

**How it showed.** Four lines, one with `"Works well, I think` and a later one with `27"`, gave two rows and a 200.

**Cause.** The reader guessed from spaces and punctuation that the lines were one cell of prose, and never doubted a file of one column.

**Fix.** The request is refused until `quote` is set if a line that a quoted cell swallows could be a record, unless the file has already shown that it quotes cells. A first version asked that every line have exactly the header's width, which the tester's comma defeated.

**Cost.** Some valid files with cells of several lines now need `quote=double`. Several inputs of `aCellOfSeveralLinesThatAreNoRecordsNeedsNoOption` were of that kind, and left it.

**Test.** `ExportedFilesTest#aStrayQuoteSwallowsNoRecordOfANarrowFile` and `#aStrayQuoteHidesNoLineOfAnotherWidth`.

## Files that quote other cells

Such a file was believed unless its lines resembled each other. But a script that quotes only the cells with commas leaves stray quotes too, so `us,"5 stars` and `uk,a 27"` became one row.

The comparison of lines is deleted, and the burden reversed: if the first and the last line could both be records, the request is refused. We first let only an id above a word, or a quoted cell in the same record, excuse it. Two existing tests of valid files then failed, which showed two better signs: a writer that quotes all its texts, and a quote that was doubled in that record.
We did not drop the excuses, since every narrow file of notes or addresses would then need an option.

**What has no fix.** `7,"Hello` and `thanks, Al"` are byte for byte what any correct writer makes of one note. If they were two records, whose ids are `7` and `thanks`, nothing in the file says so. The same holds for a line that was added by hand to a file that quotes every text. Such a file is read as RFC 4180 says.

**Cost.** A valid note whose last line has as many commas as the header needs `quote=double`, unless one of those signs is there. `aFileThatHasShownThatItQuotesCellsIsBelieved` had such a note, and gave way to `#norOfAFileThatQuotesOtherCells` and `#proseOfSeveralLinesNeedsNoOptionThereIfItCannotBeRecords`.
