# A held snapshot's manifest list answered 404

**Who found it.** One read of a manifest list got 404 in a run of the mixed benchmark, in which lists waited up to 20 s after their loads. The run kept
no detail. We then found this race by reading the code, so it may not be the one that the run met.

**Cause.** On the way to a snapshot that is no longer the head, a node first renders some older ones, beginning with the oldest retained. It asks for a
hold on each. A snapshot that has just expired, but that someone has pinned, answers that request as if it were held, and gets no hold. If the pin
then ended, that rendering failed as expired, and the failure was taken for the wanted snapshot's.

**Fix.** Those renderings are only a short cut, so one whose snapshot has gone is skipped.

**Test.** `TailsTest#aHeldListIsServedThoughAnOlderSnapshotGoesWhileItIsRenderedOnTheWay`.
