# A cascade that failed had dropped some of its tables

**Found by** a developer, and kept as a known issue.

**How it showed.** A table was protected after `DROP SCHEMA ... CASCADE` had looked at it. The statement failed with 500, and the tables before that one were gone.

**Cause.** The statement was one request for each table, and any of them could be refused.

**Fix.** It is one request, which gets a promise from each table before it drops any. See `design/cascades.md`.

**Wrong guesses.** An earlier entry held that this needed a transaction between shards, and could not be done. It does need one, but only of a narrow kind.

**Cost.** One more command for each table, one more key read by each create and rename, and one field compared in each commit.

**Test.** `SqlConflictsIT#aCascadeThatFailsDropsNothing`, which was expected to fail before, and `CascadesTest`.
