# A full shard refused the light tenant, and kept the heavy one's commands

**Found** by an independent tester (a model). **Fixed;** nothing that is stored or sent changes.

**How it showed.** One tenant posted files of 60 KB on 900 or more connections. Another, with 100 small commits a second on the same shard, got 429 "not keeping up" 18 to 70 times in 20 s, some of them within a millisecond.

**Cause.** Above 16 MiB, a leader's queue refused any tenant that had one command waiting, and above 20 MiB everybody. It never asked whose bytes those were. A request that was about to be refused also counted until its answer had been given.

**Fix.** `QueueRoom` counts each tenant's unanswered bytes. A request that does not fit displaces the newest waiting requests of the tenants that hold more than its own would, heaviest first. They get the same 429 as a request that waited too long, and none of them has reached the log.
Commands in the log and reads that have begun cannot be displaced, so the reserve of 4 MiB stays. It is for tenants that hold under 256 KiB, or nothing.

We first thought of refusing whoever is above an equal share. With a thousand tiny tenants that share is 16 KB, so a modest tenant would be refused while a flood kept its 15 MB.

In a rerun of the tester's load, only the heavy tenant got "not keeping up". On those starved cores the node's own admission still refused a quarter of the light tenant's commits, which is another matter.

**Cost.** A map look-up and two more atomic operations for each request, which we did not time.

**Tests.** `RequestQueueTest#aFullQueueMakesRoomAtTheCostOfItsHeaviestTenant` and the three after it.
