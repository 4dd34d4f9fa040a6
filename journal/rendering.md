# Rendering rows as Iceberg

## The problem

A commit writes rows and no Iceberg file. An engine needs a manifest list for any retained snapshot, in which that
snapshot's own additions and removals are marked, since incremental reads and conflict checks look at nothing else. A
load after one commit must not cost the table's million files. And engines commit manifests of their own, which we cannot trust.

## An engine's manifests are input only

| option | why not, or why |
|---|---|
| Keep the engine's list as the snapshot's rendering | Saves two small writes and a log entry a commit. But other readers would be served counts, partition bounds and sequence numbers that we must first prove equal to the rows. Fast appends would add a manifest each without end, and nothing would say which manifest holds a given file. |
| **Read the difference from the parent, and render the snapshot like any other** | One way to make a list, and the rows stay the only truth. The engine's files become orphans. |

The first option was not built, so its saving is not measured. The second has a trap: Java merges small manifests when
it appends, and as we discard the result it would merge the same ones at every commit. New tables therefore turn that off.

Avro's readers allocate whatever length a file states. So we unpack each block against a shared memory budget, walk its
records without building them, and only then give Iceberg's reader a small file of checked blocks.

## Building on the last rendering

A rendering starts from the newest earlier one that is still readable, and asks the catalog what was added and removed
since. With none, the same code starts from an empty list.

- **Manifests are runs** of one spec and content, in the order in which files were added. A manifest's name holds the
  position of its first file, so a removed file's manifest is found in the list alone. The alternatives were an index row
  for each file, or the list's entries in the catalog, which would put the whole list in the log at every load.
- **A manifest is rewritten from its own bytes,** not from rows. A manifest of three delete files can span a million
  snapshots, and the rows between them would all be read.
- **Eight neighbours of a size merge** until one has 4,096 files. Merging only neighbours keeps runs disjoint. `TiersTest`
  shows at most four rewrites a file, and at most 28 small manifests at the end.
- **A file is marked as added in one manifest only:** the one written for its own snapshot. Java's incremental scan pools the
  manifests of all snapshots in its range, and would return the file twice if a later rendering also called it added.
- **The count of live files must equal the snapshot's totals.** The catalog leaves garbage out of its changes, so if the
  base expires midway a removal goes missing and a deleted file would return. Then we start afresh.

## Walking backwards

Clients visit history from new to old, and a rendering builds only on an earlier one. Done naively, a conflict check over
500 unrendered snapshots writes 125,250 entries, and each of them would render a large table in full. Building on a *later*
rendering would rewrite a manifest of thousands of files at every step. Instead, on the way to an old snapshot we render
the floor and then midpoints. `RenderingCostTest` holds that walk under 10,000 entries.

## Names before bytes

A load names every snapshot's list and up to 100 metadata files, and few are ever read. A metadata file's name spells out
snapshot, definition version and floor, which is enough to render it hours later. The bytes go under a unique key, and the
catalog's first record wins, so two nodes may race and ranged reads still see one object. `metadata-log` is derived from
the times of snapshots and definitions, so a native commit does nothing for it.

## Measurements

A million files of 10 columns, three nodes on one 32-core machine that other work kept at a load average of 50 to 190. Each
is one run, and the tails are mostly that load.

| | |
|---|---|
| First rendering | 65 s, 123 manifests, with heaps of 2 GB |
| A load after one commit, p50 / p99 | 47 / 134 ms; 43 / 139 after the change below |
| A load with nothing to render | 11 to 22 ms; `GET .../head` took 4 to 8 |
| The first loop, on 20,000 files | 30 / 115 ms |

Every eighth load took about 80 ms instead of 45: a merge read its manifests one after another, two round trips each.
Fetching them at once removed that pattern. On an idle machine, 500 loads then took 25 ms at the median, 70 at p99 and 185 at most,
against an aim of 100. The first rendering took 50 s there.

## What we got wrong

- We bounded a load by its number of snapshots. Summaries of 64 KB or schemas of 1 MB still made it as large as a tenant
  liked, so it is now bounded in bytes as well.
- Renderings were shared by snapshot. On a busy table every load during a minute-long first rendering names a new
  snapshot, and would have begun another from scratch. A table's renderings now take turns on each node.
- Holding only what was loaded is not enough for a client's own expiry: it reads the expired snapshots' lists afterwards.
  An empty list in their place would have made time travel return no rows, so they are held instead.

## Left open

A first rendering that fails midway starts again from nothing, and two nodes asked at once both do it. A list names all of
a table's manifests, about 1,200 to 2,400 for ten million files, and so does the log entry that records it.
