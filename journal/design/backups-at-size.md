# Backups of two petabytes

**The problem.** [A backup](backup.md) passed every byte through one command, at 400 MiB a second by default, so a first copy of 2 PB took 55 days. For all that time the cluster deleted nothing.
A busy table's small files are merged within minutes, so nearly all of that garbage would have been files that the backup never named.

## Holding only what is needed

A backup needs an object only if its checkpoint names it: the object was known by then, and was not yet doomed.

| option | why not, or why |
|---|---|
| Pin each table. | It is a command for each of 300,000 tables, and a backup needs all retained snapshots, not one. |
| Let the collector's query skip the needed objects. | They gather at the head of a table's queue, so each turn reads past all of them. The command that forgets deleted objects looks only at the head too. |
| A queue of its own for needed objects. | Something must move them back when the hold ends, even if it ends by lapsing. |
| **Park them at the far end of the same queue.** | Chosen. Their keys are the log index of their doom, above every snapshot's id. A scan stops where the oldest hold began, so nothing moves when a hold ends, and a later backup does not keep an earlier one's garbage. |

A hold has two log indexes. The first is its own start. The second is open until the command has listed the checkpoint's objects, so it needs no word of a checkpoint's index, which a split's child does not have.
A batch of doomed files knows only its newest one, so under a hold a batch that is not wholly old costs one read for each file. With no hold, a step that dooms anything makes one more seek.

The command also lets go of each family as soon as its objects are copied, so on average a needed file is kept for half of the run. Files that an earlier backup has are kept that long too, though this one does not read them.

Parked objects must not count as arrears. Under the old hold no collection made progress, and that is what forgave the debt. Now the newer garbage is collected, so 10,000 parked files would have slowed their table's writers for the whole backup.
A table with only parked objects is left out of the collector's reply, or its turn would end and it would be due again at once.

`BackupHoldTest` runs random merges under up to two overlapping backups. After every step the store has exactly the live files and those of the running backups.
Correctness still does not rest on the hold. One case may now cost new checkpoints: a large commit that is still landing when the lists are done, and whose files are merged away before they are copied.

## Who copies

| option | why not, or why |
|---|---|
| Several commands that share the families. | The operator must run and watch them, and each byte still crosses the network three times. |
| Nodes write to any server that the command names. | The command would have to hand them its keys, and a request could aim a node at any address. |
| **Nodes write with the server and keys of the cluster's own bucket.** | Chosen. A cluster of this size has a bucket. A node first checks that it sees the running backup's own file there, so a namesake on another server gets nothing. |

The command still plans, so a node keeps nothing between two steps. It has four packs under way for each node. A pack that a node fails to write, for whatever reason, goes through the command, which is also where losses are told from outages.

A file of over 8 MiB that has moved to the bucket is copied by one `CopyObject`. The bucket holds our blocks with their checksums, and not the plain bytes, so such a pack keeps that form and is read by ranges.
Nobody reads the bytes on their way, so only `backup verify` or a restore finds damage that the bucket's own copy already had. Files of over 5 GiB go through a node.

## What stands in the way

- No rate has been measured. `BucketTierIT` shows only who carried which bytes, against a server on loopback. By arithmetic, nine nodes have 36 copies under way, and at 100 MB a second each, 2 PB would take 6.4 days.
- Each large file is a pack with an index file of its own, and every run reads all of a family's indexes. With 16 million such files, that is 16 million requests for each backup.
- A restore and `backup verify` still pass every byte through the command.
- A place that is a directory, or on another server, is as slow as before.
