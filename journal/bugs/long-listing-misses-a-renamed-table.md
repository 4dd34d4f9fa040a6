# A long listing missed a table that was being renamed

**Found by** a reading of the code (by a model).

**How it showed.** In a namespace of over 1,000 tables, a table that was renamed during a listing was under neither name, or under both. With one table renamed without pause on three nodes, 35 of 300 listings missed it and 42 had it twice.

**Cause.** The shard gives 1,000 names a read, also when the client asks for no pages, and each read saw its own moment.

**What was rejected.** One read of all names is what [took a node's memory](replies-take-a-nodes-memory.md). A count of renames would let a listing notice, but a reply that
is being written cannot start again. Remembering the listed tables in the node would not help Iceberg's client, which always asks for pages.

**Fix.** The home shard keeps each namespace's renames for an hour, by log index, and a page token has the index of the first page. Later pages undo the renames since then.
A pending rename counts as not yet made, so the first page settles any that has taken effect.

**Cost.** A rename writes three more rows, and each later page reads the renames since the first. A listing gets 410 if it needs a forgotten rename, or over 10,000. None of this was measured,
and the run on three nodes was not repeated.

**Tests.** `NameRoutesTest#aTableThatIsRenamedDuringSuchAListingIsInItOnce` failed before the fix. `NameListingTest` renames at random between pages, and leaves renames pending.
