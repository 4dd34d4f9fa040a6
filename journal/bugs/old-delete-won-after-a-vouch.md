# An old delete won after a mistaken vouch

**Found by** an independent tester (a model).

**How it showed.** A vouch for two old disks undid a drop, and the table was used again. The node that had the deletes returned while a third was paused, and 100 of 101 files went.

**Cause.** [A rebuild begins a generation](fast-clock-outranks-a-rebuild.md), to which a returning node must give way. A vouch began none.

**Fix.** A vouched disk owes a generation. Once a quorum of each of its groups answers, it has every node enter one but for the silent partners. A returning node now also waits to give way until some other holder of each group answers.

Our first plan was to copy the rebuild: begin the generation at once, and raise the kept writes. A true vouch would then have lost data, since a running partner may have newer writes and deletes than the vouched disk. So nothing is raised, and the nodes that answer keep all their votes.

**Cost.** A node that was silent at a vouch reads its index once when it returns. This needs level 7. After a mistaken vouch, a returning node that had deleted a key and written it anew still wins if only one partner answers.

**Tests.** `LastCopyTest#norDoesItDeleteWhatTheVouchedDisksHaveKept` failed with the fix switched off, and its second case is expected to fail for what remains. `#aTrueVouchUndoesNeitherADeleteNorAWriteThatItsDiskHadMissed` guards against the first plan.
