# A promise that was lost with its disk could overwrite an object

We had suspected since [the protocol's design](../design/write-once.md#traps-found-while-designing-it) that an acknowledgement could rest on one copy, given a wiped disk, a proposer's clock over a second ahead, and a call in flight across the recovery.
A review of the code (by a model) took it up.

## What holds, and what did not

A lost *vote* cannot count. A node votes only in a ballot that a second holder has promised, or has voted in if it was relayed. The recovering node asks its partners' clocks before it sets its fence, so the fence is above that ballot whatever the proposer's clock says.

A lost *promise* could. Only A hears the fast ballot, loses its disk and recovers. Another writer's bytes are acknowledged by A and C in a lower ballot. Then the first prepare reaches B, which has no row, and with A's old promise that
is a quorum. Both writers were told that the key had their bytes. A scripted test showed this at the first try. We did not show it on separate processes, where a node's time follows the cluster's.

## The fix

A wider margin would only move the limit. Instead each promise carries the node's floor, and the last fence that each partner has raised there. A promise whose floor is below its own node's fence, as another holder reports it, is from before a recovery and is not counted.
A relayed write carries its sender's floor, and is refused by the same rule. If B promised before the fence arrived, its answer to the fence lifts A above that ballot.

The fences are kept in memory. To get past this, B too would have to restart within the one call, and the prepare reach its new process.

It costs a few bytes in each promise. `StoreRecoveryTest#aPromiseThatWasLostWithItsDiskOverwritesNothingHoweverFastTheProposersClock` and `#norDoesOneThatItHadRelayed` show it.
