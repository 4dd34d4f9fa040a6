# A name in one shard, its table in another

## The problem

A tenant's names must be unique and listable, so they live together in its home shard. Its tables must spread over the
cluster, and a commit must touch one shard. So a create, rename or drop changes two shards, and any node on the way can
die or stall. Three things must never happen: two tables with one name, a commit that lands under a name that its table
has lost, and a late message that brings a dropped table back.

## Options

We reasoned through these, and built and tested only the last.

| option | why not, or at what cost |
|---|---|
| All of a tenant's tables in its home shard | no protocol, but the largest tenant is limited to one shard's commit rate |
| Shard tables by a hash of the name | a rename moves every row of the table, and a listing asks every shard |
| The home shard decides, and tells the table's shard later | until it has, an old writer commits to a dropped table, unless every commit also reads the home shard |
| Two-phase commit with a prepared state in the table's shard | a coordinator's death blocks that table's commits, which are the one thing that must stay fast |
| **Reserve at home, take effect in the table's shard, settle at home** | a dead request holds its names for up to 4 s |

The table's head holds its name, and one log entry there is the moment of the change. Commits never see a prepared
state. The home shard is only an index, and says so itself: a reserved row means "ask the table's shard".

## The rules, and why

- **A reader never waits.** At a reserved row it asks whether the table has that name now. It does not ask whether the
  change was applied, because a slow reader may get its answer after several more renames.
- **Only the request that reserved sends the step.** Letting anyone push a stalled change forward would avoid the 4 s,
  but then the sender could never say "refused, nothing changed", and a create's schema would have to sit in the home
  shard.
- **Cancelling takes a log entry in the table's shard.** Each step carries a deadline in that shard's log time. A read
  only estimates that time, and a failover can take the estimate back. An entry past the deadline proves that the step
  can never apply.
- **Only the first settlement counts.** A second may have judged by a later state.
- **A reserved name is content.** That one rule orders a create against the drop of its namespace.
- **Ids are never reused,** and a tombstone outlives every deadline, so a create that arrives after the table has been
  dropped and collected is simply late.
- **Gateways cache names with no invalidation.** The table's shard checks the name on every call. A native commit does
  not even use the cache: its body has the UUID, which holds the shard.

A create takes two reads and four log entries (id, reserve, take effect, settle), and a rename or drop two and three.
Each reservation also writes a row into a queue ordered by time, which is all that the sweeper reads.

## What we got wrong

**Request keys first remembered only successes.** That looked natural, since a refusal changes nothing. But let a drop
stall in a paused node, and let its resend be answered 404. The client then creates the table, the node wakes, and the
first copy drops it. We found this by reasoning about the fault test below; no test had caught it, because the
model shared the assumption. A keyed refusal now goes through the log and is final.

**A resent "create tenant" first drew a new secret,** since only hashes are kept. A late duplicate would then have
replaced a secret that the operator was already using. The secret is now derived from the cluster's secret and the
request key, so every copy of a request brings the same one.

## How we know

`NamesPropertyTest` runs 40 seeds of 400 steps against a plain model, on the real state machines. A quarter of all
commands are refused, lose their reply, are delayed, or have their sender die. To learn whether it can fail, we broke
the code in six ways:

| fault planted | seeds that failed |
|---|---|
| cancel without waiting for the deadline | 20 |
| cancel when the step's outcome is unknown | 40 |
| let a second settlement count | 15 |
| forget refusals | 29 |
| let a look-up trust a reserved row | 27 |
| do not record the key at reservation | 0 |

The last matters only when a different request reuses the key of one in flight, which the model never does. It has a
test of its own.

`NameGrowthTest` counts keys: the last thousand of 100,000 creates cost exactly what the first thousand did, and 55,000
dropped tables add nothing to a listing or a commit. Those are logical keys. RocksDB still steps over deleted ones
until it compacts them, which we have not measured.

`NamesUnderFaultsIT` has twelve impatient clients change names through random nodes, while each node is killed in turn
and one is paused past the deadline. Its first run checked 1,715 changes, with 2,539 resends.

## Which shard gets a table

A tenant's subset has 2 + √(live tables) shards, taken in an order of its own. Counting live tables, not created ones,
keeps a tenant that only churns tables on its two shards. The square root is a guess: it spreads 500 tables over 24
shards, and nothing has yet measured it against another curve.
