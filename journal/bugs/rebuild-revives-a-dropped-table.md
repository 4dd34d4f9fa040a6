# A rebuild listed a dropped table again, though its home shard saw the drop

**Found by** a review of [the rebuild's design](../design/rebuild.md) (by a model), against the promise that dropped tables never reappear.

**How it shows.** A table is dropped, and then its own shard is rebuilt from an older copy. The tenant's home shard has lost nothing, yet the review lists the table again.

**Cause.** A drop only removes the name's row from the home. The review cannot tell that from a name that the home has lost, and takes the table's shard for the truth.

We weighed these fixes. A wrong guess deletes a live table, which is worse than showing a dropped one.

| option | why not |
|---|---|
| Drop a table that a home which was never rebuilt does not list | A table whose rename was lost is unlisted too, between the review's release of its new name and its listing of the old one. A review that is cut short there would drop it on its next run. |
| Look the drop up in the audit log | The entry has the name and not the id, and a name can pass to another table. |
| **Keep each dropped table's id in the home** | It is positive evidence, so it cannot delete a live table. We first refused it, because a copy may be of any age and the rows can never go. |

**Fix.** The home writes a row when it settles a drop, and the review drops a table again that has one. Only a client's drop carries the mark for it, since the review frees stray names with the same command.

**Cost.** Each dropped table or view leaves a key of 13 bytes until its tenant is deleted. No commit or listing reads it. At 100,000 drops an hour that is about 11 GB of keys a year before compression.

**Limits.** A drop from before this release has no row, and one that the home has lost too is undone. Until the review reaches the table, a client that has its UUID or a node that has cached its name can still read it.

**Tests.** `ReviewTest#aDropThatAnIntactHomeSawOutlivesTheRebuildOfTheTablesShard` and `#aTableWhoseRenameWasLostIsNeverTakenForDropped`. `NamesPropertyTest` now expects exactly one more row for each drop.

## Commits before the review

Until the review reached such a table, a commit that gave its UUID was acknowledged, and the review then dropped the table with that commit in it. We weighed these fixes, and built the last.

| option | cost |
|---|---|
| A rebuilt shard answers 429 until the review ends | The review walks every name of every tenant, and waits for any shard that is down. All the rebuilt shard's writers would wait with it, after each restored backup too. |
| The rebuilt shard's leader checks its own tables first | It needs a new chore, and one tenant's stopped home holds up the others. |
| **Each table's first commit after a rebuild asks its home** | That commit takes one read and one log entry more. It gets 429 only while that home cannot answer. |

The shard answers such a commit with its floor of ids. The sender asks the home, and either gives 404 or sends the commit again with that floor, which the table then keeps.
A table's id does not name its home, so a node finds each tenant's once by asking all shards. Later commits compare two numbers that they had read anyway.

`BeforeTheReviewTest#aPostByUuidIsRefusedByADroppedTableThatARebuildBroughtBack` was an expected failure and now passes. `#onlyTheFirstCommitAfterARebuildNeedsTheHomeShard` guards the cost.

## Reads before the review

A review of this entry (by a model) noted that reads could ask the home too. Every read, pin or hold that names a table now does. A read cannot store the answer, so its sender proposes a command that does,
and each table pays once for each rebuild. Until then its reads get 429 while its home is down. `BeforeTheReviewTest#norCanItBeReadOrPinned` failed before, and `#onlyTheFirstReadAfterARebuildNeedsTheHomeShard` guards the cost.

A drop that the home has lost too, or that a release with no such rows made, is recorded nowhere. Nothing can tell that table from a live one.
