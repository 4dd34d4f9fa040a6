# Which stored column is which

## The problem

In 0.1.0 four readers each decided this for themselves, and each was wrong somewhere.

| reader | a file without field ids |
|---|---|
| SQL | the mapping; or names, but only under the first schema, so one event with a new field broke every query |
| compaction | the mapping, or it left the file alone |
| the Java client | Iceberg's fallback, by **position**: a file of `note, city, id` read as `secret, Oslo, 1` under `id, city, note` |
| other engines | the mapping, which their own schema changes rewrite so that a name passes to its newest column |

The last is the root of the worst case. After `RENAME city TO town, ADD city`, Iceberg's client moves `city` to the new id. That is right
for files written later, and turns the old files' towns into cities. Compaction then made it permanent.

Nothing looked at names when ids were there, so a file copied from another table showed its emails as countries.

## One name, two meanings

A mapping is one function from names to ids, for all files. Once a name has had two columns, no mapping is right for files from both
sides of the change. The catalog does not know which files lack ids, since a commit reads no footer.

| option | why not, or why |
|---|---|
| Read each file by the names in force when it was committed | Exact for our readers, and the first design. Other engines have only the one mapping, so they would disagree with us in silence. It also misreads a file written before the change and committed after. |
| Refuse to use a name again | Takes `DROP x, ADD x` and most replacements from every table, for files that few have. |
| Refuse it only if the table has a mapping | A plain file committed natively sets none. |
| Look at all the files when a name is used again | A schema change would cost as much as the table is large. |
| Guess from missing statistics | pyarrow users can send statistics, and others can leave them out. |
| **A name stays with its first column; a new file without an id for a reused name is refused** | One mapping is then right for every file that is in the table, for every engine, with no notion of time. |

The price is that `add_files` fails after `DROP note, ADD note` even if no older file lacks ids. The owner knows what we cannot, so a mapping
that is set by itself may pass the name on. One that comes with a schema may not, because that is the engines' automatic rewrite.

**The refusal needs the footer, on the commit path.** Only tables with a reused name pay. A node learns of one from its cached layout, which may be
stale, so the table's row holds the definition version that files must have been checked against, and the shard sends back a commit that
names an older one. That is the existing recheck, and costs other tables one comparison. Three nodes on three shared cores, one writer,
median of 200 commits without receipts: 6.8 ms, and 9.4 ms with a reused name.

Parquet's footer reader allocates what the file says, which is why compaction uses a child process. `Footers` decodes only the schema, with Thrift's
limits on strings and lists; 3,000 damaged footers each cost under 4 MB. `check` uses it too, and so now reads 32 KB of each current file.

## Where the names live

"A name belongs to another id and never did to this one" needs every pair of name and id. A mapping holds one id a name, and schemas are collected,
so the definition keeps the pairs that its schema does not imply. For a table that has only added columns that is nothing, so ingest has nothing to maintain.
It replaced ingest's own row and cache of former names.

The mapping is derived for each load and not stored, or every tag would rewrite it. It adds 1.3 KB to a 1.8 KB schema of 30 columns, and 142 KB to
190 KB at 3,000. Showing it only after a schema change would be cheaper, but without it Spark reads a plain file by position.

Iceberg's mapping classes are not used on the server. They index every combination of aliases, and throw if two full names are equal, which a dropped
`"a.b"` and a later struct `a` would cause: an engine could then read no file of that table. The later of the two is left out.

0.1.0's definitions have no history, so it is worked out from the schemas that they list. If some are gone, names are no evidence against the ids issued so far.
If a name may have changed hands and no mapping is stored, files without ids are refused as before, since they could be from either side.

## `City` for `city`

Reading the value is friendlier, and was the first choice. But Spark would read null and its `UPDATE` would store that, with nothing to warn anyone.
And after `RENAME city TO town, ADD "City"` the file's exact match would become the new column. An error that asks for an alias settles it for all engines.

A file with ids on only some columns is the one disagreement left: we read the rest by name, as SQL did in 0.1.0, and Iceberg's Java reader gives null until
the file is compacted. So [a commit now refuses such a file](../bugs/ids-on-only-some-columns.md).

## Restores

| option | why not, or why |
|---|---|
| Always restore the schema | Undoing a bad load would drop the columns added since, and ingest would then refuse their events. |
| Restore it if the types do not fit | A replacement with other names looks just like drops and adds. |
| Look for a replacement among the snapshots since | They may have expired, for a tag. Kept, with the test of types, for tables from 0.1.0. |
| **Note in the definition the head at each replacement** | One number. A restore across it is a replacement too, so it can be undone. |

The trouble was partition specs, which all stay and are all read with the present schema. Iceberg's replacement keeps a column's id by name, even with another
type. So `seen VARCHAR`, replaced by `seen TIMESTAMP` under `day(seen)`, left a spec that cannot be bound to the old schema.

- SQL now gives such a column a new id. Doing that for every retyped column would make each a reused name, for no gain.
- A column that was only widened comes back wide, since later partitions may not fit the narrow type.
- What is left, from another engine or a later `ALTER`, is refused. Binding each spec to a schema of its own would lift that for us, but not for other engines.

Two more faults turned up on the way. A pin from before a replacement was listed with the new schema, so the Java client read its rows as nulls. And the
schema that keeps the types of a spec whose column was dropped was not safe from collection.

## A filter that skips a misnumbered file

Such a file's bounds are its writer's, under the wrong ids, so a filter can skip it before any reader sees its footer. The query then omits its
rows where a full scan fails.

| option | why not, or why |
|---|---|
| Read every footer at its commit | The only complete answer. It is a read of the store for each file, on the main job: 6.8 ms became 9.4 above. |
| Have a query read the footers of the files that it skips | A filter would cost as much as the table is large. |
| Read them in the background, and strip a refused file's bounds | The same read for each file, only later, and queries are wrong until then. |
| **Keep no statistics that name an id which the table never had** | A comparison for each column, and no I/O. An honest file with a stranger's column loses its pruning, and nothing else. |

That catches the way such files arise: a table that had lost a column is created anew, so the old files' highest id is above the new table's.
**It is not solved where the ids are only in another order**, or the table has grown past them. Nothing in the commit then differs from an
honest one, since statistics carry no names. It is the same trust that every bound gets, and `check` finds such files.

## Not reading every footer for ever

A table that was rebuilt, restored from a backup or replaced, or that has used a name twice, may get files that were written for other columns. So each of its commits read the table's head,
looked its files up in the store and read their footers, even with receipts. After a restore that is every table of the cluster, for good.

| option | why not, or why |
|---|---|
| Check only files that were uploaded before the rebuild | A writer can keep the lost schema for as long as it runs, and upload later. |
| Trust a receipt whose field ids are the table's | A rebuild can forget that `int` became `long`, which changes no id. |
| Have the receipt carry Iceberg's types, and compare them with the table's | Several stored types fit one column, so it would repeat the rules of the check. |
| **Have the receipt carry a digest of the stored schema, and remember which digests have passed** | The check stays in one place, and a writer's files nearly always share their schema. |

What is remembered also has the definition's version, the file's kind and spec, and which required columns it counts no nulls in. A file whose values had to be read is not remembered.
The commit needs no fresh head, since its shard refuses it if the schema has changed or the shard was rebuilt again. A node now reads one footer for each such table and version.
We did not time it: the commit then takes the same steps as any other table's. Posted files and events bring no digest, so theirs are still read back.
