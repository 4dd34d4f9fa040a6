# A new leader looked for a log entry that it did not have

**Open.** There is no fix, and no test in the build.

**Found by** the simulation, in one seed of 111,000. `scripts/simulate 7094762` replays it.

**How it showed.** A node lost data, started again, and was elected while its messages were being delayed. 36 ms later, on receiving a message, `Feed.fill` threw a `NullPointerException`.
Its position for a follower, `sentThrough`, named an entry that was not in its log.

**What we do not know.** The position may have been before the log's start or after its end. The second would matter more, since a reply to the node's earlier life may then have been believed.
The run ends at the exception, so it does not show whether a write would have been lost.
