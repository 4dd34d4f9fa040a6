# Readers that had left went on waiting for a large rendering

**Found** by an independent tester (a model), who read the code.

**How it showed.** A read of a manifest list rendered it within the request, or waited without a bound for the table's lock. The S3 port never looked whether the client was still there.
Only 96 waiting jobs may leave the scheduler's width, so the retries of many engines on one large table filled it. With 450 such readers, a small table's list waited 6.4 s. Each node that was asked also rendered the whole table for itself.

**Fix.** A table's renderings are [one job of their own](../design/background-renderings.md), on one node if they are large. A request only waits for it, outside the width, while its client stays, and for ten minutes at most.

**Cost.** A rendering that has no note starts one more virtual thread.

**Tests.** `LargeRenderingsTest#aRenderingOutlastsTheClientsThatLeaveButOneThatHasNotBegunGoesWithThem` and `#aNodeLeavesALargeRenderingToTheChosenOneUnlessThatFails`, and two in `VisitRelayTest`.
