# Repair deleted the last copy when a node returned after a rebuild

Found by a review of the code (by a model), while looking for other places that destroy data on another node's word.

## How it showed

An object lay on nodes A and B. A was away and B lost its disk, so an operator ran `rebuild`, or vouched for an old copy of B's disk. When A
came back with the object intact, repair deleted it within a second.

## The cause

Repair drops a write that only one holder has voted for, since it cannot have been acknowledged. That holds only while the other two have
forgotten nothing, and an operator's word is just the case where they may have.

## The fix

A node that goes on by an operator's word records the ballot that it had reached, and sends it with each promise. Repair completes a lone write from before that ballot.
An upload of that time which was never acknowledged may so become an object, for the orphan sweep to remove.

That was not enough: the test of the rebuild still lost its object. A returning node refuses ballots for a moment, so a repair can hear only the two that have no row.
It then wrote a tombstone, without having seen the vote that it was repairing. Such a round now does nothing, and is tried again.

## Cost

One number in the disk's state and in each promise. Speed was not measured.

## Tests

`LastCopyTest#aNodeThatReturnsAfterARebuildKeepsWhatOnlyItHasAndDeletesNothing` and `#aNodeThatReturnsAfterAnOldDiskWasVouchedForKeepsWhatOnlyItHas`.
