# A new option of posts was read in two ways during an upgrade

**The problem.** A tester (a model) rolled one of three nodes from 0.5.0, and posted `1.250` with `thousands=point` to two nodes. The new one stored 1250. The old one, which ignores options
that it does not know, stored 1.25. Both answered 200. The gate had been applied to what nodes store, send and apply, and an option that only a gateway reads is none of those.

**The options.**

- A note in the manual alone leaves a program that was tried against one node to write wrong numbers through the next.
- A new node cannot mend what an old node does with a request. But it can refuse `thousands` and `unit` until the upgrade is finalized, so that no program comes to rely on them while a node can still go back. This was chosen.
- The new command line may meet only old nodes, and then no gate is asked. So the Java client also sends the decimal mark that `thousands` implies, with which 0.5.0 refuses the number. The key's fingerprint is unchanged, since it already had the implied mark.

A hand-written request that reaches a node of 0.5.0 is still read as that release reads it.
