# A bad first line stopped all good events

**Found by** an independent tester (a model).

**How it showed.** With `on-error=skip`, JSON Lines that began with `[WARN] slow request` got 400. After `Starting the server`, `ingest` read the file as CSV, skipped every event and exited with 0.

**Cause.** A bracket opened an array until a whole event had been seen, and the format was chosen by the first character alone.

**Fix.** A bracket that closes on its line after plain text opens no array. A text is JSON if at least half of its first lines are whole objects. Our first version asked for just one such line, which would have turned a CSV with one stray line into JSON. Below a first line of one word, the lines are still cells of one column.

**Cost.** A CSV with no stated format has its first 4,096 characters looked at once more.

**Test.** `SkippedEventsTest#aBrokenLineCostsNoOtherThoughItComesFirst` and the next.

**A repair.** Another tester (a model) showed that a TSV with JSON in its first column and empty cells after it was now read as JSON, since tabs are white space there. A line must now end with its brace. One object is enough if the first line has no delimiter. A first line such as `[WARN` or `["a"]` still gets 400.

**A second repair.** To allow a long preamble, we had let one object make JSON of a text whose first line has no delimiter. An independent tester (a model) posted a column of search terms, of which one was JSON, and with `on-error=skip` only that one landed. The two cannot be told apart. Such a text is one column again, as in 0.4.0, and under `skip` it is refused until `format` is set. `#aLongPreambleCouldBeAColumnOfText` replaces the test that demanded the guess.
