# The only copy reboots

Torture's seed 7301, with `--all --backups` and a bucket on 8 crowded cores, stopped the store for good at its third fault. Nothing was lost, and every other promise was kept.

1. Node 1 was cut off, and nodes 2 and 3 recorded that it was out. They then acknowledged uploads that it never saw.
2. Nodes 2 and 3 were killed, and node 2 came back with an empty disk. Node 3 now had the only copy of those uploads.
3. Twelve seconds after node 3 was started, all nodes lost power. Its store had not yet opened, so no other node had heard from it.

After a reboot, a disk is proven current by the partner that shared its last writes, and that partner's disk was gone. Node 1 cannot stand in, since it missed those writes: an old copy of node 3 would look the same to it.
So the store refused to guess, and its status advised `nodes vouch` for node 3. We see no way to do better without a witness that survives both faults.

We took the torture to be wrong here, since it demanded a recovery without an operator. A reboot now waits for three copies if the last disk was lost beside a laggard. Kills, pauses and partitions can still strike in that time.
What that gives up is torture's reboots during such a recovery, where they had passed when the survivor was quick enough. `AbsenceTest` scripts the reboots that must be survived. The limit is now in the known issues.
