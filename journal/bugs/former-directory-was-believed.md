# A node's former directory was taken for current

**Found** by reasoning when the mark was designed ([coming-back.md](../design/coming-back.md)), and shown by an independent tester (a model) that checked
clients' records.

**How it showed.** A node's data was copied to another path, and it ran there. Later it was started on the first path, with no reboot, beside a node that had
missed ten commits. The table's head went from 11 back to 1.

**Cause.** The mark in `/dev/shm` is named by path and user. It stood still while the node ran elsewhere, or under `sudo`, and so still matched the old data.

**Fix.** The machine's memory also records which path and user each node last ran with (`LatestDirectory`). A node that starts with any
other drops that directory's marks, and so asks its peers as after a reboot. That covers the log and the store at once.

Two other designs were dropped. Naming the marks by the cluster's id fails for an empty directory, which must displace the old one before it knows its
cluster. Moving the marks to the new path would let a copy of a cluster, tried on the same machine, share a mark with the running original.
The record is found by a key derived from the secret, and a directory with no record counts as rebooted, unless an earlier release wrote it.

**Cost.** A move to another path, a change of user or of `cluster.secret`, and a run of a copy on the same machine each count as a reboot.

**Test.** `WrongDiskIT#aFormerDirectoryFormsNoMajorityWithANodeThatMissedCommits`.

## What has no fix

Take nodes A, B and C. A and B acknowledge a write that C misses. Now A is dead, and B is put back to a moment before the write, disk and memory
alike: its machine is restored from a snapshot with its memory, or B ran on another machine meanwhile and its first machine, which never
rebooted, is started on the old disk. Every bit that B and C can read is then just as it would be had A died before the write, with B's process merely
restarted. In that history they must serve, since one death and one restart may not stop a group. So they serve in both. Only a counter that cannot be
rolled back, outside the machines, could tell the two apart. Making every restart ask all the peers would not do it either, for a machine
that is restored with its running process never restarts.

The same holds when A and B are both rolled back and rebooted, beside C: all three answer, and all their state is that of a history in
which A and B lost power before the write. Refusing that would stop every cluster after a power cut. `TracelessRollbackTest` shows both losses.
