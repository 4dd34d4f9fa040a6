# A full node beside a dead one made intact files unreadable

Found by an independent tester (a model), on the store.

With one node full, new objects go to the other two. When one of those died, every read of such an object got 503, although a copy was intact and both live nodes agreed on it.

Readers used the commit's look-up, which makes a second copy before it answers, and the full node refused to make one. `ObjectStore.find` asks only what has been decided. S3 reads,
manifests, compaction's input and query results use it. Commits and `check` still demand two copies.

One case was left: an object so new that the full node had not yet voted for it. Such a vote needs the bytes, or a rival round could replace the only copy of a decided write. A copy that completes
another node's write may therefore take half of `store.reserved-bytes`. Below that, those objects wait for the dead node.

With that the tester's script read the file, but its SQL still did not end: a query's result is an object too, and needs two holders with room. A result of up to 256 KiB may now take the same half.

The cost is that a read no longer restores a second copy on its way; refill does so within a second. `DiskUseTest#aFullNodeAndOneCopyServeReadsWhileTheThirdIsDead` and
`#soTheyDoIfTheFullNodeHadYetToHearOfTheObject` show it.
