# One tenant's results keep the decoders from others

**Found by** an independent tester (a model), as a lead from the code. It was not shown on a real node.

**Cause.** A node's two decoders of SQL results served readers in the order of arrival, and any number of one tenant's small results could wait there.

**Fix.** A free decoder goes to the tenant that holds fewest. A lone tenant still gets both.

**Test.** `ResultsTest#aFreeDecoderGoesToTheTenantThatHasNone`.

**Left.** The same tester noted that up to 256 KiB of unread input on each connection is in no budget.
