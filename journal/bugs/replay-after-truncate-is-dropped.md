# Events that were replayed after TRUNCATE never landed

**Found by** an independent tester (a model).

**How it showed.** With one sender posting throughout, 100 events were truncated and replayed. The replay got 200 with `duplicates: 100`, and the table had none of them. Our rerun showed it in 3 of 20 rounds.

**Cause.** The shard took only a snapshot with no data file for an emptying, and `TRUNCATE` keeps the files that are appended while it runs. A whole `DELETE`, and a transaction that inserts after its `TRUNCATE`, had the same fault.

**Fix.** `Discards` forgets the ids up to the snapshot that the commit read, if it has removed all that snapshot's files. A transaction says in its summary that it emptied the table. See `design/duplicate-events.md`.

**Cost.** A statement in a transaction that only removes files lists one more page of them.

**Test.** `DuplicatesModelTest`, all six of whose seeds failed before, and `NewRowsIT#emptyingATableBesideASenderForgetsJustTheIdsThatItRead`.
