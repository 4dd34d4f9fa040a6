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

At first any read of an older list counted as such a walk, so a reader whose load a commit had overtaken waited for several renderings. Now only a read that is older than the node's last one of that table does.

## Names before bytes

A load names every snapshot's list and up to 100 metadata files, and few are ever read. A metadata file's name spells out
snapshot, definition version and floor, which is enough to render it hours later. The bytes go under a unique key, and the
catalog's first record wins, so two nodes may race and ranged reads still see one object. `metadata-log` is derived from
the times of snapshots and definitions, so a native commit does nothing for it.

## Tails: a list that is never stored

Every load of a new snapshot waited for two puts and a log entry, even if nobody read its list, and every engine's commit paid the puts too.
A profile of the nodes under the stock client had no hot spot: our own Avro work was a fifteenth, and the rest was messages, syncs and waking
threads. So the thing to cut was the number of remote calls, and the puts are the dearest.

First, **a load renders nothing.** That saves the work only for loads whose list is not read, such as those that answer a commit. For the others
it moves the wait to the read of the list, and `bench load` reports the two together. What follows removes most of that.

| option | why not, or why |
|---|---|
| Make every list and manifest from the rows when it is read | A list states each manifest's exact length. A node would have to encode a million files, for 50 s, before it could serve one. |
| A stored list and the files since, with no record of which list | Clients ask for the length and the bytes apart, perhaps of two nodes. Those must agree on the base, and the collector must know to keep it. |
| Put a small list's bytes in its catalog row | The simplest. But it is several KB for each engine's commit, held for 25 hours, in the rows that every commit shares. |
| Serve the engine's own files | See above, and it does nothing for native commits. |
| **The catalog notes the base, and each node makes the rest from the rows** | The note is as small as before, and an engine's commit carries it. |

A tail's manifest belongs to one list. It has all the files since the base, with only its own snapshot's marked as added, so no manifest in memory is
shared between snapshots and none needs a life of its own. The price is that each snapshot encodes its whole tail. At 16 files, that is 8 entries on
average, and two puts in 17 small commits. The bound was reasoned, and no other was measured. Merges of stored manifests are rarer by as much.

No list of removals is read, since the catalog forgets those. If the base's count and the tail's add up to the snapshot's total, nothing of the base is gone.

The same bytes on every node, hours apart, took these.

- Avro's block marker is random, and is overwritten. Nothing is compressed, since machines' zlibs differ.
- A manifest's header holds the table's schema, so a tail is rendered in its snapshot's own, and is used only where that is the present one at first.
- Another release may encode differently, and a reader that trusts an old length could stop early without an error. A manifest's name has a hash of
  its bytes, so that read gets 404.
- A base that lists removed files is not continued. It would outlive its snapshot, with the ranges of partitions that were erased.

`TailsTest` reads one tail from a new node after compaction, a widening, a new spec, dropped columns, expiry and the table's own drop.

Larger commits, and snapshots that remove files, are still stored when their list is first read.

## Measurements

These are from before tails.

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

A first rendering [outlasts passing faults](../bugs/large-rendering-started-again.md) but not its node, and two nodes asked at once both do it. A list names all of
a table's manifests, about 1,200 to 2,400 for ten million files, and so does the log entry that records it.

## Runs: manifests that are derived and shared

A tail covered 16 files, and a busy table has 48 uncompacted ones on average. So nearly every reader of such a table waited for two puts, and left two
objects, with their rows, for the collector.

| option | why not, or why |
|---|---|
| Let a tail have 256 files | Every list encodes its whole tail, so each of an engine's appends would read and encode six times as many entries. |
| Make each stored chunk a manifest | A chunk holds about 70 files of one partition, so ten million files would make 150,000 manifests. |
| Note each append's own manifest with its commit | The node would have to foresee the entries' bytes, and the checks of a commit may still change an entry. |
| **A tail that overflows becomes a run** | The note keeps the run's record of the list, about 100 bytes. Later lists copy that record, and neither read nor encode its files. |

Only the last was built. A run has up to 256 files, and a list up to eight runs; both bounds are guesses. Its name spells out the range of snapshots, the
schema and a hash of the bytes, so any node can derive it again after its own snapshot has expired. Once one of its files has been collected, the hash
no longer matches and the name is not found. So a run needs no row, no object and no collection.

If a file of the runs or of the stored list has gone, the counts disagree. We then try without the runs, and then with no base at all. A table of up to
256 files therefore stores lists only for the snapshots that themselves remove files. To make that cheap, the shard now leaves files that have come and
gone out of the changes that it sends.

There are two prices. A node that is asked for a run reads and encodes it, at most once a minute, where it used to read one object. And the hashes in
the notes tie a note's name to the encoding, so a release that changes a manifest's bytes must change that name. `TailsTest` fails if it does not.

Stored manifests remain for larger changes and for removals, and a note still extends the row of each stored manifest that it lists.
[Engines' requests](engine-requests.md) has the measurements.
