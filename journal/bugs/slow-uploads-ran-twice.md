# A slow store did every upload's work twice

**Fixed.** An independent reader (a model) found it in the code. It was not measured on a cluster.

**How it showed.** A small upload is offered to one holder. If that takes too long, full rounds begin beside it, and the patience is at most 500 ms. So once the whole store was that slow, every upload ran both ways.

**Cause.** Nothing bounded the rounds that are meant for one hung holder.

**Fix.** A node runs rounds beside at most 64 late offers, by tenant in turn. Any other waits for a place or for its offer's outcome, and needs no rounds if that is a success. Rounds after a refused or failed offer need no place.

**Cost.** Past a hung holder, only 64 uploads at a time go round it from each node.

**Test.** `RelayTest#inAStoreThatIsSlowAllOverOnlySomeLatePutsRunRoundsToo`.
