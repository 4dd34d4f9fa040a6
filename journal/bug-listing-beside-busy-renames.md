# A listing misses or repeats a table while renames go on

**Found by** an independent tester (a model), on the fixes.

**How it showed.** On three nodes with no faults, six clients each kept renaming one of twelve tables. Of 166 listings, 29 lacked a table
or had one under two names. A listing of one page lacked a table too.

**Causes.** The test confirms the first. The other two come from reading the code.

- `NameListing.heldNames` shows a row with a pending rename only if the table has that name now. If the table has been renamed again since the
  rows were read, neither row shows.
- `RenameRows.settledKey` is made from the log index, which all commands of one log entry share. Of two renames that are settled in one entry, only the last is kept.
- `RenameRows.list` takes the query's index for that of its rows, but `Queries` may read later rows. The next pages then undo a rename that the first page has shown.

**Fix.** It is open.

**Test.** `NameListingTest#aTableThatIsRenamedAgainWhileItsPageIsReadIsInItOnce` is expected to fail. The other two causes have no test.
