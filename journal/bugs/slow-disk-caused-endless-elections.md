# A slow disk caused elections for ever

**Found by** an independent tester (a model), on the store and the disks.

**How it showed.** Beside a node whose syncs took 400 ms, each shard that preferred it had an election about every 5 s.

**Cause.** The node was handed the lead, and its requests for votes waited for its own sync. Its candidacy of 150 to 300 ms had ended before they left, so it deposed the leader and never won.

**Fix.** A candidacy's time counts from when the requests leave. The node wins, and leads well enough, since the other two make the majority. A back-off in `LeaderBalancer` would only have made the elections rarer.

**Cost.** None.

**Test.** `BadDiskTest#aNodeWhoseSyncsOutlastACandidacyCanBeHandedTheLead`.
