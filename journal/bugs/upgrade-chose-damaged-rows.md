# An upgrade chose rows that nobody could copy

**Found by** an independent tester (a model), on the fixes to replication and the store.

**How it showed.** One byte was changed in one node's rows, and all three nodes were started on the new release. That node's shards never served again, and
`rebuild` said that nothing was stopped.

**Cause.** [Keeping damaged rows](damaged-rows-were-given-up-at-once.md) brought it in. The replica that had applied the most chose its own rows before they were checked.
Every copy of them failed its checksums, and the replica would not mend them from peers whose rows were of the earlier release.

**Fix.** That replica waits for the check of its rows. If they are damaged, it alone may mend them from a peer's older rows and its own log, and the choice is then made again.
A sole voter does not wait, since nobody could mend it.

I first meant to pass over damaged replicas in the choice, and rejected that on paper. A read error can pass, so two replicas could see different
answers and each choose itself. Letting every replica mend from older rows has the same flaw, as it can move one ahead. Now only the furthest moves, and never forwards.

**Cost.** At an upgrade, a group starts only after one replica's rows have been read once, at about 100 MiB a second for each node. This was not measured.

**Rows that go bad after the check** stopped their group in the same way, which a later test confirmed. The choice cannot be made again, since a peer may be about to finish its copy. So the group now reports a stoppage, and
a rebuild goes on from a sound replica's rows and log. My first try reported nothing: each attempt at a copy made the damaged replica close for 2 s, so the others hardly ever heard it. They no longer copy from a replica that says it is damaged.

**Tests.** `UpgradeTest#damagedRowsAreMendedBeforeTheyAreChosen` and `#chosenRowsThatGoBadBeforeTheirFirstCopyStopTheGroupUntilARebuild`.
