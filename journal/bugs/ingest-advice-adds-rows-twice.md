# Following `ingest`'s advice added rows twice

**Found by** an independent tester (a model), on the clients.

**How it showed.** After a lost reply, `ingest` advised `--skip N --key K`. Run so while the outage lasted, it advised `--skip N` alone, and the
third run gave 140,330 rows of 100,000. With `--create`, a rename between two parts made a second table.

**Cause.** The advice came from the last failure alone, and forgot that a given key is already in doubt. Parts of text went by name.

**Fix.** `IngestProgress` keeps the key in doubt from the first send, or from `--key`, until the server accepts the part or refuses it with 400 or
409. Until then every failure exits with 5 and repeats the key, also one that comes before any part is sent. The 400 for a key that belongs to other
bytes settles nothing: it is what a changed `--part-chars` gets, or a rerun after Ctrl-C cut a pipe's last part short. Only a part that makes the table
goes by name; the others go by its UUID. A key is now made when its part is sent, so a slow pipe cannot outlast it, and no part starts after Ctrl-C
has printed its advice.

**Cost.** One more request for each run, to find the table.

**Tests.** `CommandOutcomesIT#ingestKeepsAPartsKeyUntilAnAnswerSettlesIt` and `#ingestStaysWithItsTableThroughARename`.
