# A commit under a removed spec left the table unreadable for engines

**Found by** an independent tester (a model), with a record of clients' requests.

**How it showed.** An engine's cleanup removed a partition spec that had no files left. A native writer that still used it then committed.
PyIceberg's scan failed with `KeyError(0)`, since the manifests named a spec that the load did not list. A restore to before the cleanup did the same.

**Cause.** Native commits are checked against every spec that the table has had, but a load lists only those in the definition.

**Fix.** A commit's header has the specs of all the files that it adds or revives, and the shard lists any missing one again as it publishes the commit.
That covers native commits, SQL, events, compaction and restores in one place. A refusal would have made the older snapshots impossible to restore.

**Cost.** One field in the header. A commit with a file outside the default spec reads the definition, and one that lists a spec again makes a new version of it.
A table that is in this state already is mended by the next commit that adds a file under that spec, or by a rewrite of those files.

**Test.** `EvolutionTest.aRemovedSpecIsListedAgainWithItsFiles`. Its append, staged append and restore all failed before the fix.
