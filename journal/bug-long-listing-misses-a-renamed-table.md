# A long listing can miss a table that is being renamed

**Found by** a reading of the code (by a model).

**How it shows.** In a namespace of over 1,000 tables, a table that is renamed during a listing is under neither name, or under both. The next listing is right. With one table renamed without pause on three nodes, 35 of 300 listings missed it and 42 had it twice.

**Cause.** The shard gives 1,000 names a read, also when the client asks for no pages, and each read sees its own moment.

**It is still open,** and nothing was built. One read of all names is what [took a node's memory](bug-replies-take-a-nodes-memory.md). A count of renames in the namespace's row would let a listing notice, but a reply that
is being written cannot start again, so it would fail with 429 wherever renames are frequent. A right answer needs a log of renames, or reads of a shard at an earlier moment.

**Test.** `NameRoutesTest#aTableThatIsRenamedDuringSuchAListingIsInItOnce` is expected to fail.
