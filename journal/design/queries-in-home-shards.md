# Queries in their tenants' home shards

## The problem

Shard 1 kept every query, so [its outage stopped all SQL](../bugs/first-shard-stops-all-queries.md). Each idle worker also read it ten times a second, and listed
all results on every node of the store twice a minute. We had [rejected home shards](query-service.md#where-the-state-lives) because fairness seemed to need one
order over all tenants, and because each worker would poll each shard. The choices below are reasoned, not measured.

## Fairness needs no single order

The rule is that the tenant with the fewest running queries goes next. All of a tenant's queries are in one shard, so that count is exact there. A shard tells workers
only the count of its next tenant, and a worker serves the shard with the lowest. Our mistake had been to think that the order must be stored in one place.
What is lost is the order among equals: shards with the same count take turns, whichever tenant has waited longer.

## Offers instead of polls

| option | against |
|---|---|
| each worker polls each shard | the reads grow as workers times shards |
| a leader assigns queries to workers | it must know every worker's free slots, and all leaders would fill the same ones |
| **a leader offers, and a worker claims through the log** | two workers may race for one query, which wastes a command |

An offer is only a hint, so it needs no acknowledgement and no state. A leader looks at its own shard once a second, or ten times while it has open queries, and offers to
its own node's worker and to two others at random. A full worker remembers the offer. The usual query needs none: the node that takes a submission claims it by the same command, and wakes
the waiting request when it ends.

A worker must set a slot aside before it claims, and a shard without a majority takes seconds to fail. Its tenants' submissions could so have held every slot, which would have been the old
bug again. A claim therefore stops counting after half a second, and a shard with such a claim gets no other. If the answer comes after all and the slot has gone, the query is handed back.

## The upgrade

Leaving old queries in shard 1 until they expire would need no copying. But for two days each submission would have to look for its key there, and each listing would merge two shards.
So they move. Shard 1 first packs them into rows that no command changes, then each home adopts its own, and then shard 1 drops them. Times are stored relative to the packing, because each shard's log has its own clock.

A shard refuses queries until its part is done, and whoever meets that refusal does the moving. Shard 1 waits for no other shard. A new cluster goes through the same three commands with nothing to move.
