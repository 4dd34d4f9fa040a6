# A rebuild lists a dropped table again, though its home shard saw the drop (open)

**Found by** a review of [the rebuild's design](rebuild.md) (by a model), against the promise that dropped tables never reappear.

**How it shows.** A table is dropped, and then its own shard is rebuilt from an older copy. The tenant's home shard has lost nothing, yet the review lists the table again.

**Cause.** A drop only removes the name's row from the home. The review cannot tell that from a name that the home has lost, and takes the table's shard for the truth.

We worked through these fixes on paper, and built none. A wrong guess deletes a live table, which is worse than showing a dropped one.

| option | why not |
|---|---|
| Drop a table that a home which was never rebuilt does not list | A table whose rename was lost is unlisted too, between the review's release of its new name and its listing of the old one. A review that is cut short there would drop it on its next run. |
| Look the drop up in the audit log | The entry has the name and not the id, and a name can pass to another table. |
| Keep each dropped table's id in the home | It is sound for later drops. But a copy may be of any age, so the rows could never go, and a tenant may drop 100,000 tables an hour. A bounded form needs a new kind of row and its own cleanup. |

**Test.** `ReviewTest#aDropThatAnIntactHomeSawOutlivesTheRebuildOfTheTablesShard` is expected to fail.
