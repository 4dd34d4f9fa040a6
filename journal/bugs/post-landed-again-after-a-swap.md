# A resent post lands again after its table was swapped

**Found by** a reader of the code (a model).

**How it showed.** A keyed post without `table-uuid` landed, its table was renamed, another took the name, and the resend landed there too.

**Cause.** Keys belong to a table.

**Fix.** None; we built one and undid it. It asked the tables that had been renamed away, and answered 410 if one had the post. `TortureIT` then failed, since it replays a post into a name's new table, as the manual promises that a sender may. That replay and a resend are the same bytes, so any answer is wrong for one of them. A sender that means one table gives its `table-uuid`.

**Cost.** The attempt cost three reads for each keyed post in the hour after a swap.

**Test.** `FinalAnswersIT#postsLandInTheTableThatHasTheNameWhateverKeysItsLastTableKnew` asserts the second landing.

**Why no other fix exists.** Take two senders. Each posts the same bytes under the same key, the table is swapped, and each posts them again. One lost its first reply and wants nothing added. The other got it, and is filling the new table. The cluster has seen the same requests from both, since it cannot know whether a reply arrived.
Landing repeats the first one's rows in another table, and answering 200 without landing [loses the second one's](old-table-answers-for-its-name.md). A refusal loses nothing, but stops every replay whose keys name its batches. A key's own time does not help, since a replay may keep its keys too.
With landing, each table has the post once, and the sender who minds can say so. `ingest` and `table.events()` already do.
