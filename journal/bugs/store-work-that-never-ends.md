# Three kinds of the store's work could never end

**Found by** a reviewer (a model), in the manual's list of the store's limits. None had been seen in a run, so each was first shown by a test.

## Catching up under load

**Cause.** A recovering node read each feed to its very end, because a row that is voted on moves there. New objects could keep that end out of reach.

**Fix.** A row that moves keeps its first place in the feed. After three passes, the node asks only for rows that have moved from where the feed was when it began. It gets newer rows by repair, as any node does that has missed writes.

**Cost.** Nine bytes in a row that is voted on again, and nine in its feed entry. Recovery makes two more calls to each partner.

**Tests.** `StoreRecoveryTest#aNodeCatchesUpThoughAPageOfObjectsArrivesForEachThatItReads` failed before. `#aRowThatKeepsMovingToTheEndOfTheFeedIsCopiedBeforeTheNodeVotes` checks that no older row is left out.

## A move with a ruined object

**Cause.** A move ended only once no holder lacked any bytes, even those that nobody had.

**Fix.** If no holder has the object intact, its blocks are looked at one by one. The move may end unless the leaver has a block that those who stay lack.
It still waits if the leaver is silent or gets a read error, or if a rebuild may have left the bytes on a lost disk, since ending then could delete the last copy.

**Cost.** About one look-up for each unfinished group, each time that a node reviews its moves.

**Test.** `MovesTest#aDamagedObjectHoldsAMoveUpOnlyWhileTheLeaverHasOrMayHaveTheLastCopyOfABlock` failed before.

**What a tester then found.** A copy that was cut short on a node that stays still held the move up, since its read error ended the search. It now counts as lacking the block. `MovesTest#norDoesACopyThatIsCutShortOnANodeThatStays` failed before.

## One stopped group keeps a node out of the others (open)

A disk has one standing, and one cursor into each partner's feed, and pacts and witnesses rest on both. Recovering by group would need all of those for each group.

We built a prototype of less than that, and ran it on five nodes of which `a` and `b` had empty disks. Node `a` stayed lost. But it fenced `d` and `e`, with which it shares a group that had not stopped, copied their feeds, and then answered for that group's keys.

| the pact with which `d` and `e` keep `a` out | after `d` stopped | after `d` rebooted |
|---|---|---|
| stays | A look-up still failed, since callers drop the vote of a node that is out. | `d` recovered. |
| ends | The look-up succeeded. | `d` had not recovered after 15 s. It now needs `a` as a witness, and a lost disk is none. |

So the first form gains no slack, and the second lets a plain reboot take one more node out of all its groups. We kept neither. To be a witness for some groups only, a disk needs a standing for each, which reboots, the checks for old disks, moves and rebuilds must all respect.
We did not build that, since a mistake there loses writes, and the simulation does not cover the store's protocol.

With either form, the group also stopped when all three of its nodes rebooted. By the code, that is this bug too, since `e` shares a stopped group with `a` and `b`.

**Test.** `AbsenceTest#aNodeOfAStoppedGroupStillRecoversItsOtherGroups` is expected to fail.
