# A refused vouch took effect in the store

**Found by** an independent tester (a model).

**How it showed.** `nodes vouch` was refused because an upgrade lacked a voter, yet the store was no longer stopped.

**Cause.** The store took the vouch before the replicas were asked.

**Fix.** The replicas are asked first, and the store is left alone if one refuses for good. A replica that merely has no rows yet does not hold the store up.

**Cost.** None.

**Test.** `RefusedVouchTest` failed with the store asked first.
