# New connections cut off sign-ins, and idle ones locked writers out

**Fixed, but for the rest named below.** An independent reader (a model) suspected both from the code, and a developer (a model) showed them, with a connection for each engine.

## Sign-ins

**How it showed.** 7,000 clients signed in at one node, 4,000 of them while it was paused for two seconds. In two rounds, 2,712 and 1,285 had their connections closed with no reply.

**Cause.** A connection is a stranger's until it has shown a token, and the oldest of 4,096 strangers was closed, even while the node was working on its sign-in.

**Fix.** A stranger whose whole request has come waits among as many again, whom newcomers do not push out. In the same two rounds, 20 and none were cut off.

**What is left.** We take those 20 to be connections that had not been read when 4,096 more had been accepted. That bound is the documented one, and it also limits what strangers can make a node keep.

**A wrong first version.** It put a connection back among the strangers after its reply had gone. A client that then opened others could overtake that, so the order of closing depended on luck.

## Idle connections

**How it showed.** A tenant had 5,000 idle connections on an idle cluster, as 2,500 engines do between their visits. All 50 of its new connections got 429.

**Cause.** The tenant's limit refused the newest connection, whatever the others were doing.

**Fix.** At the limit, a new connection takes the place of one of the tenant's on the same node that has been idle for 10 s. All 50 were then served. The limit itself is as it was.

**Cost.** An engine whose connection was closed must open another. A tenant whose idle connections are all on other nodes is still refused on this one.

**Tests.** `AdmissionTest#newcomersDoNotCutOffAStrangerThatAwaitsItsReply` and `#atTheTenantsLimitAConnectionThatHasLongBeenIdleMakesWay`.
