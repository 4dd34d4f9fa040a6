# Going on from an older copy

## The problem

With two disks of three rolled back, the cluster served head 10 after 60 acknowledged commits, and issued id 11 again. Such a
group now stops. An operator can rebuild it, and then every counter in it is behind what users have seen: snapshot ids, table
and tenant ids, pin numbers, definition versions, secrets' serials, audit numbers and the map's version. Table ids matter most.
A location is built from the id, so a lost table's storage credentials would reach its successor.

## How far to jump

| option | verdict |
|---|---|
| A fixed distance | Two rebuilds from one copy issue the same ids. |
| The gap's length times a top rate, plus a margin | Covers that, but the gap is zero when a clock is behind. Margins also add up: after two rebuilds, a third from the first copy lands below ids already issued. |
| A count of rebuilds in the high bits | The count is lost with everything else. |
| **A floor that follows the clock: 1,000 for each millisecond since 1970** | No counter keeps up with it, so it passes an earlier floor without knowing of it. The first floor is right under any clock. |

For a clock that is behind at a later rebuild, the floor is at least the previous one, plus 100 for each millisecond of log time and
gap since, plus ten million. That rate is a tenth of the clock's so that margins do not add up: the floor runs ahead of the clock only
if two rebuilds come within 11 s. One case stays open. Two rebuilds from the same copy, both with clocks behind that copy's last
write, get the same floor, because nothing that they can see differs.

The price is ids of 16 digits. They stay below 2⁵³ until 2255, for JavaScript's sake. They leave the range below 2³² that kept
our ids apart from engines' random ones, so an engine's id must now also be 2³² away from its sequence number. Keeping below 2³²
was not possible: at 10,000 commits a second it is used up by a gap of five days.

Tenant ids have 31 bits, so they follow the clock at one a second, plus 100 for each second of the gap. If a rebuild is itself lost
and its gap was over 27 hours, the next one passes only one tenant a second. A reused tenant id would still reach nothing, since
secrets' serials and table serials take the long floor.

## Moving 300,000 tables with one row

| option | verdict |
|---|---|
| Walk the tables in steps | The shard could not serve until the walk ended. |
| Give each table an empty snapshot at the floor, so that `head + 1` stays true | A read would have to write, and an empty table would gain a snapshot. |
| **Every request sees the table as moved, and the first command stores it so** | One row a rebuild. History has a gap, which `IdLine` maps to positions. |

The floor first had a row of its own. `CommitCostTest` failed, with 7 keys read against its limit of 6. It now lies in the census
row, which every command already read, so a commit reads no more than before. A query reads one more.

Retention, time travel, the census, Iceberg's list of snapshots, the halving walk that renders old ones, `check` and the console's
paging all assumed `id + 1`.

## What else remembers

The first plan changed only the next snapshot id. Reading the code showed two faults in that.

- An engine takes the next sequence number from its metadata, and Java's client replaces its metadata only when the location differs.
  The location is made of snapshot, definition version and floor, none of which had moved, so it would have been refused for ever.
- Nodes that hold no replica of the shard keep running, with caches of things that "never change": the schema of an id, the line of
  history, a manifest list.

So the definition's version jumps at once, and the definition carries the gaps. The location, the ETag and every cache that is keyed
by version then change by themselves, and the rest are keyed by `TableEra`. Telling nodes to clear their caches was rejected,
because a node that is cut off would miss it. A native commit reads nothing first, so it carries its layout's version.

Rendered manifests are a third memory. A rebuilt store may lack them, and a rebuilt shard may name some that were collected in the
gap. Each new rendering builds on the last, so one missing manifest would make a table unreadable to engines for good. Renderings are
therefore named by era, and a rebuild of the store alone first raises every shard's floor.

The unit tests of all this passed while the first whole-cluster test still got id 11. `rebuilt` is a default method, and the wrapper
that counts a shard's commands did not pass it on.

## The map

Jumping the version of the root's old map would overrule newer maps, by which data has already moved. So the rebuilt root takes no
change until a node has offered it the newest map that any node holds. That map gets the floor as its version.

## Shards that went back to different times

A name lives in the home shard and the table in another, so there can be names without tables, tables without names, and two tables
with one name. The registry and a tenant's home can differ in the same ways. A review walks everything once, in the background.

- The table's shard is the truth, as it is for an ordinary create or drop. A repair reserves the name and lets the settler judge it.
  Writing the row directly would race with a drop that comes between the look and the write.
- A table that an intact home no longer lists was probably dropped. It is listed again all the same: a wrong guess would delete data.
- One walk serves all rebuilt shards. Each asks the registry for it by a chore, so it survives the death of the operator's node.
- A pending change's deadline is in the table shard's log time, which a rebuild takes back. One that is over a minute ahead is void.

The files of lost commits are orphans, and may already be older than the grace period, so no fence is raised for one such period.
Nothing finds the objects of a table whose creation was lost. Files that were collected in the gap cannot come back, and `check` names them.

## Saying why

`status` asks each node directly. Heartbeats would be cheaper, but half a second stale, and `check` would then refuse a cluster that
had just recovered. A stopped root alone leaves `/health` at 200, since no request needs it and a balancer would drop nodes that serve.
Parts with one reason share a paragraph. A confirmation names each part with the last write that the operator was
shown, so it can neither rebuild a part that stopped since nor accept a worse copy.

## A rebuild soon after restarts

`LastCopyTest#aNodeThatReturnsAfterARebuildKeepsWhatOnlyItHasAndDeletesNothing` failed once: a returning node's tombstone outranked an object that the rebuild had kept. By the code, each restart
moves a node's ballots two seconds ahead of its clock, and the test restarts three nodes just before. The order's ballot came only from the nodes that answered, so it could be lower. It is now
ten seconds further ahead. We inferred this cause, and did not reproduce it.
