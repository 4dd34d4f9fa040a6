# A listing misses or repeats a table while renames go on

**Found by** an independent tester (a model), on the fixes. Another, on the core, showed that one rename was enough.

**How it showed.** On three nodes with no faults, six clients each kept renaming one of twelve tables. Of 166 listings, 29 lacked a table
or had one under two names. A listing of one page lacked a table too.

**Causes.** There were three, and tests confirm each.

- `NameListing.heldNames` showed a row with a pending change only if the table had that name by then. If the table had been renamed again since the
  rows were read, no row showed it. A pending create, and a drop that came to nothing, had the same fault.
- `RenameRows.settledKey` was made from the log index, which all commands of one log entry share. Of two renames that were settled in one entry, only the last was kept.
  [Chores had the same mistake](chores-of-one-entry.md).
- `Queries` gave a query the index at which the leader was confirmed, but read later rows. The next pages then undid a rename that the first page had shown.

**Fix.** A listing of one page now treats renames as the first of several pages does: it settles those that are made, and shows the others under their old names.
If a row with another pending change has been overtaken, the page is read again. A settled rename's key ends with its table's serial. A query gets the index of the rows that it reads.

Giving a listing of one page exactly the rule of longer ones would have refused it whenever a rename cannot be settled, as on full disks. It falls back on both rows of the rename then.

**What a listing promises.** A table or view that is in the namespace from the first request to the last is in the pages exactly once, under a name that it had during the listing.
One that is created, dropped, or moved into or out of the namespace meanwhile is in them at most once. The pages are no snapshot, and two namespaces' listings may both have a table that moves, or both lack it.
With `name-prefix`, it is the name that the listing shows that must match.

**Cost.** A first page takes one more seek, and asks the shard of each table of the namespace whose rename is pending. A page that is overtaken ten times in a row gets 429. None of this was measured.

**Tests.** These failed before the fix: `NameListingTest#aTableThatIsRenamedAgainWhileItsPageIsReadIsInItOnce`, `#soIsOneWhoseDropCameToNothing`, `#soIsOneThatHasJustGotItsFirstName`,
`#renamesThatAreSettledInOneLogEntryAllCountAndAreAllForgotten`, and `ReplicationTest#aQueryIsGivenTheIndexOfTheRowsThatItReads`, which needs a race to fail but none to pass.
The tester's script then found none of 475 listings wrong, on three nodes.
