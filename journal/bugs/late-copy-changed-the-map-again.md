# A late copy of an operator's request changed the map again

**Found by** an independent tester (a model).

**How it showed.** Beside a paused node, one `shards split` made two shards, and a late `nodes drain` undid a later `nodes resume`.

**Cause.** The client resent these requests to another node as if a second run did no harm. The paused node later ran its own copy.

**Fix.** Every change to the map carries a request key. The root group keeps the last 1,000 answers in a row beside the map, in the command that makes the change. Refusals and changes that do nothing are kept too, since a late `resume` could undo a later `drain` just as well.
We did not make the change conditional on the map's version, because the balancer changes that all the time.

**Cost.** Such a request reads the root group twice more. It needs level 7. A vouch and a rebuild have no key, because they must work while the root group is stopped.

**Test.** `ClusterServiceTest#aLateCopyOfAKeyedChangeUndoesNothingAndGetsTheFirstAnswer`.
