# Another cluster's store from an earlier release passed for our own (partly open)

**Found by** a review (by a model) of [the fix that gave clusters an id](bug-another-clusters-directory.md). A directory of an earlier release has none.

**How it showed.** We started one of three store nodes on the disk of another store, in one process with real directories. We expected its objects to spread, and they did not.
Instead it called itself caught up, and every gauge of repair read zero, while it held one row and its partners held 20. So it counted towards majorities
for objects that it had never seen. We did not run this with whole nodes.

**Cause.** A disk in doubt reads each partner's feed from its own cursor. These cursors were from other feeds, and lay past the ends of ours, so there seemed to be nothing to read.

**Fix.** Each disk that a store was founded on already lists the founding disks by random ids. Every answer to the roll call now carries that list, and a node drops an answer whose list shares no id
with its own. The stranger then has no witness, so it never serves and reports a stoppage, and the others keep it out. Equal lists would be too much to ask, since two founders may hear different
spare nodes. The answer is dropped in the roll call and not in recovery, or a node would wait for a partner that it did not report as silent.

**Cost.** Each answer grows by about 20 bytes for each founder, which was not measured. The stored format is the same.

**Test.** `WrongDisksTest#theDiskOfAnotherStoreNeverServesAndCostsTheOthersNothing` failed without the fix.

**Still open.** A disk that joined its store later has no list, nor has any disk of a store that 0.1.0 founded. Nothing on such a disk names its store. The cursors could
give it away only if they happen to be ahead, and an old copy of a partner looks the same. Nor does the rule stop a stranger that the machine's mark proves current, since that asks nobody.
Once a directory has run on this release it has its cluster's id. `WrongDisksTest#norDoesOneThatJoinedItsStoreLater` is expected to fail.
