# An audit of the queues and caches that a tenant can fill

A developer (a model) searched the node's code for every cache, allocator and executor, and for every field that is initialised with a map, set or queue. Most such fields die with one request, or have an entry for each node or shard.
For each cache, the audit read its bound and what an entry holds. For the queues, it read the declared bounds, and not every path to them. Only the rows that name a test were run.

## What it found

| what | the gap | outcome |
|---|---|---|
| `Inbound` | 256 KiB for each connection, in no budget | [Reproduced and fixed](../bugs/unread-input-had-no-budget.md), with `SmallHeapIT`. |
| `WritableTables`, `PostsByName` | Each kept 100,000 names, and a name can take over 4 KiB, so over 400 MB. | Each now keeps 32 MiB by weight. This was not reproduced, since it takes posts to 100,000 tables, and has no test. |
| `RowSorter`'s temporary files | They have no limit but the rows of one merge, compressed. | Open. A full disk fails that merge, and the files go with it. If the temporary directory shares the node's disk, that disk is full meanwhile. |
| `LocalSubmitters` | 10,000 credentials by count. Each has up to 2 KiB of grants, which take perhaps twenty times that once parsed, and each rotation makes a new entry. | It now keeps 32 MiB by weight. This was not reproduced, and has no test. |

## Caches

| bounded by | caches |
|---|---|
| bytes | `Tokens`, `Authenticator`, Flight's `Callers`, `RecentRefusals`, `NameCache`, the layouts of `ShardTables` and `SnapshotFiles`, `PostedFiles`, `AvroOutput`, `RecordDecoder`, `RecentlyUsed`, `ScanPlanner`, `TailManifests`, SQL's `FileCache` |
| a count of entries that hold only ids, numbers and names that the node makes | `PassedFooters`, `DropRecords`, `RepeatedKeys`, `TableLoader`, `MisfiledSnapshots`, `Erasure`, `PartitionLister`, `Refiling`, `Rejects` |
| a count of 4,096, with up to eight manifests' records each | the notes of `ManifestLists` |
| their users, through weak references | `CommitJson`, `PageMemory`, `QueryWaiters`, the leases of `TenantPermits` |
| the number of tenants, which only the operator raises | `Accounts`, `KeyringFiles` |

## Queues and buffers

| what | bound |
|---|---|
| HTTP bodies and replies, and the posts in `Lanes` and `Ingest` | `http.buffer-bytes`, with a share for each tenant |
| `Intake`, `DdlQueues`, `FairSlots`, `RunningRestores`, `Forwards`, `BatchQueue` | An entry stands for a request or a job that is under way. A connection has one request at a time, and connections are limited. |
| S3 requests, and the store's uploads | `s3.request-memory-bytes`, of which a tenant gets half, and 10,000 uploads |
| the layouts of waiting posts, and engines' commits | `HeldLayouts` and `ImportMemory`, both by tenant |
| messages to a peer | twice the largest message, in `SendQueue` |
| PostgreSQL's statements, portals, savepoints and pages | `postgres.memory-bytes`, of which a tenant gets half. `SmallHeapIT` checks the statements. |
| the Arrow allocator of `PortMemory` | It has no limit of its own, but `ResultCursor` reserves twice a page's bytes before it opens the page. |
| a PostgreSQL connection's input and settings | It reads only when its queue is empty. Settings have fixed names, and 1,024 characters each. |
| the Arrow allocator of `LocalQueryService` | It decodes only pages that are being read, of which `PageMemory` allows 64 MiB, and 8 MiB for a tenant. |
| Flight's streams | 512 MiB, and 100 streams for a tenant |
| queued queries, pins and credentials | the limits `open-queries` and `pins-per-shard`, and 100 credentials |
