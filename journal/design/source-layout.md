# Source layout

## The problem

A design review (by a model) counted 18 modules at the root, 83 files in the store's one package and 64 in `catalog/table/state`.
77 file names were used more than once: there were five `Connection`s. The command line was called `node/client`, and the journal's 76 designs
lay among 292 bugs. Names such as `Pacts`, `Kinship`, `Landing` and `News` told an engineer from another database nothing.

## Options

- **Move a module at a time, by hand.** Every other change in flight would have been rebased once for each module. Not tried.
- **Search and replace.** That cannot tell five `Connection`s apart, or know which package-private members a split exposes. Not tried.
- **One scripted commit, driven by the compiler.** Chosen. A throwaway program attributed all sources with javac's tree API, and recorded each use of a
  top-level type and each reference to a package-private member. A table of old and new names then gave the renames, the imports, and the
  smallest set of declarations that had to become public.

## What it cost

About 1,000 declarations became public, since Java has no visibility between a package and the world. The packages of `store` and of `catalog` use
one another in both directions, so they were a table of contents and not layers. Only modules were layered, and `LayeringTest` enforced that, a limit of
30 files in a package, and unique file names. The limit has since gone, and [the catalog has layers](#the-catalogs-layers).

The Java client's documented classes kept their names and packages.

## Wrong guesses

- The local cluster looked like a part of the command line alone, but a node uses `PortRange` and `LatestDirectory`. They went to `runtime` and `server`.
- Torture and the benchmarks used each other. The three classes that strike a process went to `bench/faults`, and `torture` now depends on `bench`.
- `Steps` and `Futures` were meant for `runtime`, but `model`'s own interfaces name them, so they stay until the write path no longer needs them.
- `down` knew a node by its main class, which moved. It now accepts any main class of ours, or an upgraded clone could not have stopped its old nodes.

## What moves alone could not reach

The two HTTP servers each know their own routes and authentication, so a shared `http` module needs a redesign. `admission` is in `base` but
wraps `replication`'s `Groups`, to queue commands at the gateway.

## The catalog's layers

A second review (by a model) found that all 12 packages of `catalog` formed one cycle. They were divided by topic, so `Garbage`, which every replica runs,
lay beside `Housekeeper`, which has a thread. No rule could then keep a clock out of the apply path. A graph of the classes showed one cycle of 53 classes
around `TableView` and `TableEdit`, one of 17 among the home shard's rows and their clients, and one of 5 in the query ledger.

### Options

- **Keep the topics, and mark the replicated classes with an annotation.** A rule could check that, but the tree would not show it, and the cycles would stay. Not tried.
- **Make `machine` a Maven module.** The compiler would then keep it from the client, but not from `System.nanoTime`, and it would not order the layers inside. Not tried.
- **Let every layer use one `TableEdit` at the bottom, with the file readers behind interfaces.** That hides the cycle from the checker and keeps it at run time. Not tried.
- **Place each class by the graph, move them all at once, and then cut what still points upwards.** Chosen. A script listed the upward uses for a proposed placing.
  The first placing left 37, and nearly all were one constant or one static helper. The move changed 326 files and made 114 declarations public.

### What had to be cut

| upward use | remedy |
|---|---|
| `TableView` built the file readers, and the lowest classes took a `TableView`. | `TableRows` has the keys and the plain reads. `TableView` adds the readers, one layer up. |
| `TableEdit` ran `Upgrades` when it was made, and `Arrears` when it was saved. | The dispatcher's `TableEdits` opens and saves. A tenant's change, which edits tables, moved there too. |
| `TableTimers` called everything that a timer can do. | It hands each due timer to `Tidying`. |
| Chunks and runs called `Garbage` to retire files, and `Garbage` called them to discard files. | `RetiredQueue` is the queue alone, beside the files. `Garbage` judges it. |
| Clients and machines borrowed constants, refusals and helpers from each other. | Those are in `protocol`. Three copies of one `parse` became one. |

The review expected about 300 lines fewer. There are about 250 more, which are mostly the headers of small classes and the new reply type.

### The reply

`TableReply` has six optional fields that mean "not applied", and each caller had to know which of them it could meet. `ShardReply.of` now reads them once, into
a sealed type. `ShardClient` deals with a landing, a pause, a rebuild and a refusal, and `submit` returns one of the other three cases. Asking a reply that was sent back for its
answer throws, where it used to give an empty result.

The fields of an answer are still the message's. A case for each was considered, but the caller always knows which one its own request returns, so each use would be a cast.

### How we know that nothing changed

For one run, each of the three machines also gave every command and query to the classes of release 0.5.0, on the same rows, and compared the replies and the written rows byte for byte.
Fourteen of the catalog's suites, held at level 5, made 174,450 commands and 1,597,996 queries. No command differed. Two queries did, both through the separate fix that refuses a time
before a table existed, which also shows that the comparison could fail. The harness was not kept, since it needs the old build.

### The rules

Each rule of `LayeringTest` was seen to fail on planted code: a cycle in `catalog` and in `model`, a clean module in the list of tangled ones, an upward use of a class and of a constant, a client
that uses the machine, two clocks, two kinds of random number, a thread, and a clock in a helper of `model` that the machine calls.

The rule on clocks follows calls through all our modules, but not into libraries or through interfaces. It cannot see a result that depends on the order of a hash map.
`SnapshotFiles` keeps a Caffeine cache and `DueIndex` keeps memory under a lock, which is safe only because commands use neither.

Moving seven classes also freed `model`, `client`, `data` and `maintenance` of cycles. These modules remain, with about how many uses of a class point the wrong way:
`bench` 1, `cli` 1, `backup` 3, `query` 9, `replication` 10, `iceberg` 18, `gateway` 20, `membership` 26, `s3` 26 and `store` 39.

### Wrong guesses

- Class files seemed enough for the order of layers. But javac copies constants, and several upward uses were of constants, so that rule reads the sources.
- The script's graph missed imports of nested types. The new rule found the one that was left, `Names.Kind` in `NameRows`.
- A move that compiles seemed complete. `PlantedBugsTest` names source files by their paths, and five of those had moved.
- The single wrong use in `bench` and in `cli` looked like one move each. Each move only turned another use the wrong way.
