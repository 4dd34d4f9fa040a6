# After a rebuild, posts by name landed in a dropped table

**Found by** an independent tester (a model), on the core, with four real nodes.

**How it showed.** `events` was dropped and made again in another shard, and then a rebuild took the first table's shard back to before the drop.
A node that had kept running acknowledged posts to `events` into the first table. The review dropped that table again, and the posts went with it.

**Cause.** A node remembers which table last had each name, and trusts that guess if the table's shard agrees. A rebuilt shard can agree wrongly,
since it may have forgotten a drop or a rename. Every route that finds a table or a view by name had the same fault.

**Fix.** A guess now holds its shard's era, which each rebuild changes, and a guess of another era is looked up at home again. A node asks a shard for
its era if its last answer is a second old. A shard is stopped for at least three seconds before it can be rebuilt, so no request that begins after a rebuild uses an earlier answer.

**What was not chosen.** Clearing the caches when the rebuild is ordered would miss a node that is cut off. Letting guesses expire would make
every table depend on its home shard. Having the shard check the era in each command would be exact, but would change what logged commands refuse.

**Cost.** One more read a second, for each shard that a node reaches by name. A request that comes alone pays for that read, which was not timed. No stored format changed.

**Tests.** `BeforeTheReviewTest#aPostByNameNeverLandsInADroppedTableThatARebuildBroughtBack`, `#norInOneWhoseRenameWasLost` and
`#aPostIsRefusedIfNoTableHasTakenTheDroppedOnesName` failed before the fix. The tester's script, on real nodes, failed before the fix and passes with it.

**Still open.** A commit, or a post with `table-uuid`, asks no home shard. If it names the dropped table's UUID before the review has come, it is acknowledged, and the review then drops the
table again. `#aPostByUuidIsRefusedByADroppedTableThatARebuildBroughtBack` shows that in memory, as an expected failure. No fix was tried, since it would put a look-up in the path of a commit.
By reading, a request by name can do the same if it is held up for the whole outage just after its look at the era.
