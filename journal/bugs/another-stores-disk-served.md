# Another cluster's store from an earlier release passed for our own

**Found by** a review (by a model) of [the fix that gave clusters an id](another-clusters-directory.md). A directory of an earlier release has none.

**How it showed.** We started one of three store nodes on the disk of another store, in one process with real directories. We expected its objects to spread, and they did not.
Instead it called itself caught up, and every gauge of repair read zero, while it held one row and its partners held 20. So it counted towards majorities
for objects that it had never seen. We did not run this with whole nodes.

**Cause.** A disk in doubt reads each partner's feed from its own cursor. These cursors were from other feeds, and lay past the ends of ours, so there seemed to be nothing to read.

**Fix.** Each disk that a store was founded on already lists the founding disks by random ids. Every answer to the roll call now carries that list, and a node drops an answer whose list shares no id
with its own. The stranger then has no witness, so it never serves and reports a stoppage, and the others keep it out. Equal lists would be too much to ask, since two founders may hear different
spare nodes. The answer is dropped in the roll call and not in recovery, or a node would wait for a partner that it did not report as silent.

**Cost.** Each answer grows by about 20 bytes for each founder, which was not measured. The stored format is the same.

**Test.** `WrongDisksTest#theDiskOfAnotherStoreNeverServesAndCostsTheOthersNothing` failed without the fix.

## Disks that have no list

A disk that joined its store later has no list, nor has any disk of a store that 0.1.0 founded. We first thought that nothing could give such a disk away.

| option | verdict |
|---|---|
| Let a later disk inherit the list | It would have passed the test, which makes its disks with today's code, and helped no disk of an earlier release. |
| Read every feed from its start at the upgrade | It takes hours on a large store, and mixes the two stores' objects. |
| **Hold the cursor to its claim** | A cursor says that the disk has the partner's votes up to there, and one page of the feed tests that. |

**Fix.** Where either of two disks has no list, each reads the oldest page of the other's feed below its cursor, once in each of the other's runs. If it has none of those keys, and one of them
is a live object, the two are of different stores. The partner is asked about the object after the look-up here, so a delete in between cannot mislead it. A recovering disk does this before it copies anything.
The finding travels in the roll call, since often only one side can make it. A stranger's own calls had also kept it from being recorded as out, and no longer do.

My first version let the feeds be followed meanwhile. A stranger's cursor then moved past an object that the two had just exchanged, and the check passed; one run of the test showed it. A feed is now followed only after the check.

**Cost.** One page of a feed for each such partner and restart.

**Limits.** A stranger that the machine's mark proves current serves until the check has run, a few tenths of a second, and some of its objects may be copied here meanwhile. A stranger whose cursors claim
nothing false is not found, but it then lacks nothing either. Rebooted partners may take a newer stranger's cursor for proof that they are old; the store then stops and says so. All this is from reading the code.

**Tests.** `WrongDisksTest#norDoesOneThatJoinedItsStoreLater` and `#oneThatTheMarkProvesCurrentIsKeptOut`. Both fail without the check.

## A lead that did not hold: our own disk is disowned

A reader (a model) suspected that this check can refuse a disk of the same store. We tried the two likeliest ways, and both pass with no change.

- A partner's disk is replaced while a node is away, so that its feed starts with objects that the node never saw. Feeds are numbered by the clock, so those lie past the node's cursor.
- An old copy comes back whose objects were all deleted since. A disk in doubt serves its feed only once it has dropped such rows.

`WrongDisksTest#ourOwnIsNotDisownedByADiskThatWasReplacedWhileItWasAway` and `#norIsAnOldCopyOfOursWhoseObjectsWereAllDeletedSince` keep them. We did not try moves of groups during the check.
