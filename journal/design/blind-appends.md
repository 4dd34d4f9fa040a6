# An engine's append beside busy native writers

## The problem

An engine's commit asserts the head that it loaded. Between its load and its commit it reads a manifest list and uploads two files, which takes
tens of milliseconds. Beside 50 native writers, 0 of 33 plain appends landed. More retries do not help, since each has the same window.

## Options

| option | verdict |
|---|---|
| Land every append on the head | Wrong. The request does not say whether the engine read the table. Iceberg's Java library calls a `MERGE` or overwrite an `append` when it happens to remove nothing, and checks its conflicts in the client, on a retry that would then never happen. |
| Hold back the native writers for an engine that has lost | Not built. The main job would wait for a client that may never return. |
| **A table property, off by default** | The owner knows whether engines only add rows. |

## How it lands

The engine's list is compared with that of the snapshot it built on, and the added files go in as a native append does, with no base. The
snapshot keeps the engine's id, which is all that clients look for afterwards, and gets its parent and sequence number when it lands.

These were the traps.

- **A first append has no parent, and neither has a create-or-replace.** Taken for the second, it would have dropped the rows that overtook it.
  Only a request that asserts `main` and does nothing but add one `append` counts.
- **The snapshot must not keep the engine's schema id.** It now follows files that may have more or wider columns, and time travel reads it by that schema.
- **The parent may have expired**, on exactly the tables that need this. The engine's load holds it, and its id is one below the sequence number sent.
- An id that equals its sequence number cannot be kept on another number, and files for columns that a replacement has done away with should not
  land in silence. Both get the usual 409.

## Overtaken only by compaction

An engine that was a table's only writer could still get 409, because our own compaction had moved the head. Java then loads again, writes another
list and commits again. A client that does not retry fails its job, for something that its owner never asked for.

The objection to landing every append does not hold here. A replace keeps the rows, so whatever the engine read is still true. So such an append now
lands by default, in the same way as a blind one, with two differences. It keeps its base, which is the head up to which we checked the snapshots, so
a commit that slips in after the check makes us check again. And it still counts as an edit, since it may be an upsert.

A snapshot does not record that our compaction made it, so the rule is "a replace with no engine's id". That includes a user's native replace, which
makes the same promise. A snapshot in between that has expired may have done anything, and gives the usual 409.
