# A leader with a bad disk kept leading

**Found by** an independent tester (a model), on the store and the disks. The leader that is still replaying its log was known from [frames.md](../design/frames.md).

**How it showed.** With one node's syncs hanging, its shards took 64 MiB of commits and then refused all, for as long as the disk hung. With its reads hanging, they refused
everything at once. With read errors they answered 500. Each time the node went on sending heartbeats, so nobody was elected.

**Cause.** A leader watched only its applier, and whether its log failed. A sync that never returns does not fail, and a commit begins with a query, so nothing reached the applier.

**Fix.** A leader hands over when a sync has taken 2 s, when its group's queries have waited 2 s with none ending, when a read of its rows has failed, or when it has just been
elected with much left to apply. It hands over only to a voter that answers and reports none of these, so a group whose disks are all slow keeps its leader, and
`LeaderBalancer` cannot give the lead back too soon. The invitation to take over used to wait for the leader's own sync, like every other message. It promises nothing, and now leaves at once.

The queries are judged by progress and not by the age of the oldest, so that overload alone moves no leader. For the replaying node, holding back its candidacy was considered. That would delay
every failover under load, and the node may be the only one that can win.

**Cost.** Two uncontended locks for each query and one set entry for each sync, which were not measured.

**Tests.** `BadDiskTest#aLeaderWhoseSyncsHangHandsOver`, `#aLeaderWhoseReadsHangHandsOver` and `#aNewLeaderThatHasMuchLeftToApplyHandsOver`.
