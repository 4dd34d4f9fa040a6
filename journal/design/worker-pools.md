# Reserved workers

## The problem

All tenants shared all workers. Beside one tenant's twelve heavy queries, another's dashboard tile once took 40 s. Fair turns bound the wait for a slot, but not the
sharing of cores, memory and the file cache with queries that are already running.

## Options

They were weighed, not measured.

| question | options | choice |
|---|---|---|
| where a node's pool is kept | its own configuration, or the cluster map | The map. Every node must know where to send an offer, and a change then needs no restart. |
| where a tenant's pool is kept | a list on each node, or among its limits | Its limits, which every node has before it serves the tenant. |
| how a worker finds its pool's next query | skip others' in the one order of turns, or an order for each pool | One for each pool. Skipping costs as much as the other pools have waiting, which is when isolation matters. The shared workers keep the old keys, so level 5 is untouched. |
| a pool whose workers are all down | spill to the shared workers, or wait | Wait. Otherwise each restart of a reserved node would drop the heaviest queries on everyone else. |
| a pool that has no worker in the map | wait, or spill | Spill, since nothing would ever come. The queries keep their pool, and shared workers take from it, so no row has to be rewritten. |

A tenant's waiting queries follow its latest one to a new pool, because a tenant has one place in one order of turns.

## What stands in the way

A direct read is answered only by a node whose worker serves the tenant. Through any other node, a short read takes the queue's path, which is several times slower. Forwarding it would take one hop.
Reserved workers still take every tenant's compaction. The gain in a tile's latency beside a flood has not been measured: the tests assert only where each query runs.
