# A node that had missed a rebuild acted on one partner's word

**Found by** one failure of `LastCopyTest#soDoesOneWhoseClockWasAhead` on a loaded machine, before generations were released.

**How it showed.** After the node's return, a key held the write that the rebuild had given up, in place of the one that had been served since.

**Cause.** Such a node drops a write only if a quorum has another in its place. It decided as soon as one partner had reported the rebuild, and so found no quorum if the other answered a moment later.

**Fix.** It now gives its other partners two seconds to answer.

**Cost.** Beside a dead partner, the node counts two seconds later, once for each rebuild.

**Test.** That test now delays one partner's answer. Without the fix it then failed two runs of five, since repair may or may not hear the returning node first.

## With a partner down

The same still happened if one partner stayed silent. Taking the other's word for everything would lose writes, since its vote may only be one that repair has yet to reach.
But a rebuild votes again for all that it keeps, so a write that has been served since has a ballot of the new generation. The node now also gives way to such a vote, even if it hears of it from one partner. That costs nothing.

`#evenIfAPartnerIsDownWhenItReturns` had been expected to fail. It now passes with either partner down.
