# A resent post lands again after its table was swapped

**Found by** a reader of the code (a model).

**How it showed.** A keyed post without `table-uuid` landed, its table was renamed, another took the name, and the resend landed there too.

**Cause.** Keys belong to a table.

**Fix.** None; we built one and undid it. It asked the tables that had been renamed away, and answered 410 if one had the post. `TortureIT` then failed, since it replays a post into a name's new table, as the manual promises that a sender may. That replay and a resend are the same bytes, so any answer is wrong for one of them. A sender that means one table gives its `table-uuid`.

**Cost.** The attempt cost three reads for each keyed post in the hour after a swap.

**Test.** `FinalAnswersIT#postsLandInTheTableThatHasTheNameWhateverKeysItsLastTableKnew` asserts the second landing.
