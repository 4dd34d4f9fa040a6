# A file of a column's former type landed after a replacement

Two independent testers (models), one on the engines and one on the clients, found it. Spark or the client wrote a file while `code` was a number, `CREATE OR REPLACE TABLE`
made it a string, and the file was then committed. Every query of the column failed from then on. When the change was from `timestamp` to `timestamptz`, local times were served as UTC with no error.
A review of the code (by a model) added that a restore across a replacement does the same.

A replacement keeps the field id of each name, whatever its type, and a commit looked only at a file's bounds. Four bytes of an int pass as a string. Spark did get a 409, but answered it by committing the same file again.

| option | verdict |
|---|---|
| Have our client send `schema-id` | It would fail whenever ingest adds a column, and does nothing for engines. |
| Read the schema in the header of an engine's manifest | Not built. An engine may write its manifest after it has refreshed the table. |
| Refuse every file whose types do not fit, in every table | Not built. The receipt would have to vouch for types, and SQL reads a few stored types that the Java reader does not. |
| **Compare the footer with the schema, in tables that may have had other types** | Other tables keep their rules. |

`ColumnChecks` took the place of the check for reused names. The history of names notes for good when a change of schema leaves earlier files unreadable, which covers a replacement of an empty table, and the shard sends back a commit from a node that did not know it.
That guard looked needless at first, since every commit names its schema. But a schema id can come back, and a node that slept through both changes then holds a layout that looks current.

The check asks the Java reader whether it can read the file, and adds what that reader lets pass: another time zone, bytes for text, and a required column that is missing or counts nulls.

Two neighbours were fixed with it. A restore that retyped a column did not raise the edition of the manifests, so later lists could build on bounds of the other type. And a SQL write looked for new required columns only at the top level; it now shares `TypeChanges.canReadFiles`.

Such a table ignores upload receipts, and each of its commits reads the head and every new footer. That cost 2.6 ms of a 9.4 ms commit when it was measured for reused names, and was not measured again.

Avro and ORC files were left out at first. Refusing those formats in such tables would have stopped every honest writer of them, so the commit now reads their schemas too, and refuses a file whose schema it cannot read.
ORC's library would have been a large new dependency, and the formats' own readers trust the lengths in a file. So `OrcFooter` decodes only the types, and `AvroHeader` shares the bound on schemas that manifests have.
It costs one or two reads for each such file, four files at a time, which was not measured. `SparkIT#aFileOfAColumnsFormerTypeIsRefusedInEachFormat` checks both on Spark's own files, with four of ORC's codecs.

A later independent tester (a model), on the clients, tried 196 pairs of types and got one through: a file of text landed in a column that had become binary, and SQL then refused the column.
The Java reader takes any bytes for `binary`, and the check had added only the other direction. It now refuses text, JSON, enums and UUIDs for `binary` and `fixed`, as it already did in Avro and ORC files.
The same tester read in the code that nulls were looked for only in top-level columns. They are now also looked for inside required structs. Inside an optional struct, a list or a map, a count of nulls includes the absent parents,
so it cannot tell a good file from a bad one. That, and a file committed without counts, would take a read of the rows. Refusing every file that stores such a field as optional would stop honest writers, such as DuckDB.
So `RequiredValues` now reads what it must: the footer's counts, and where those leave a doubt, the column's definition levels, which say at what depth a value is null. It decodes no values.
That happens only in these tables, for a required field that the file stores as optional, and under a place for large schemas. Its time was not measured.
It refuses a file that would take over 64 MiB at once, 2 GiB or 500 million values in all, or whose footer is over 4 MiB.
An Avro or ORC file that stores such a field as optional is refused unless its commit counts no nulls there, since Iceberg's writers of those formats follow the table's schema.
`FormerTypesTest#soIsOneWithANullThatNoCountShows` and the two tests after it show this.

The Java client, and so `tallyhouse read`, was said to fail on ORC. It does refuse such a file, but said only "Format model is not registered". It now names the library that it lacks and the ways round it,
as `DeletesContractIT#itRefusesAnOrcFileAndSaysWhatItLacks` shows.

`FormerTypesTest` and `RestoredColumnsIT#aFileThatAReplacementOrARestoreOvertookIsRefused` show it.
