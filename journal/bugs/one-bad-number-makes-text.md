# One mistyped number made a column text

**Found by** a review of known bugs, and shown by an independent tester (a model).

**How it showed.** The `max` of 5, 40, 1O and 300 was 5.

**Cause.** Any cell of other text made a new column text.

**Fix.** A field of CSV that has mostly numbers is a number, so the bad line is refused. Ids and codes stay text. JSON that mixes types still makes a column of any value, as documented.

**Cost.** Labels that are mostly numbers need `types`.

**Test.** `ExportedFilesTest#oneBadNumberDoesNotTurnTheOthersToText`.
