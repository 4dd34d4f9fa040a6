# A resent post landed again after its table was swapped

**Found by** a reader of the code (a model).

**How it showed.** A keyed post without `table-uuid` landed, its table was renamed, another took the name, and the resend landed there too.

**Cause.** Keys belong to a table.

**Fix.** Such a post now asks the tables that were renamed away in the last hour, and gets 410 if one has it. Giving the first answer would bring back an older bug, in which a replay that was meant to fill the new table was dropped in silence. After a drop it still lands, since the first rows are gone. A first copy that is still on its way cannot land under the lost name.

**Cost.** One more read when a node first serves a table by name. For an hour after a swap, each keyed post by name makes three more reads, and two for each renamed table.

**Test.** `FinalAnswersIT#postsLandInTheTableThatHasTheNameUnlessARenamedOneHasThem`, which had asserted the second landing, failed before the fix.
