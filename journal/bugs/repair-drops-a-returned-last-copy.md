# Repair could delete the last copy that a disk brought back after a rebuild

**Found by** `LastCopyTest` on a crowded machine. One of its cases waited for a node to have one object, which that node had anyway. Once it waited for the right one, it failed again, and then passed 19 times.

**How it showed.** The store was rebuilt without a node, which then came back with an object that only it had. The other two never got the object, and a read said that it had been deleted.

**Cause.** Repair drops a write that only one holder voted for, as one that its writer abandoned. It spares a vote whose ballot is from before a rebuild, since the other votes may have been lost.
But both partners repair the same key at once. If the second one's promises come between the first one's votes, only the returned node has voted again. Its ballot is then new, and the second round took the write for abandoned.
We found this by reading, and a script of it fails in the same way. We did not catch the two chance failures in the act, so they might have had another cause.

One such cause [has since been fixed](fast-clock-outranks-a-rebuild.md): a last copy was taken for abandoned if its ballot was ahead of the rebuild's. After that we ran all 12 cases of `LastCopyTest` 18 times, six runs at once on two cores of a busy machine. None failed, which does not rule out a rare fault.

**Fix.** A write of which a copy exists is also spared if its own time is from before the rebuild. The price is that a write which was abandoned within some seconds after a rebuild is completed, and left to the sweep of orphans.

**Test.** `LastCopyTest#evenIfARepairOfItWasCutShort` failed before the fix.
