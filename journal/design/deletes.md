# One meaning for row deletes

## The problem

In 0.1.0 four pieces of code decided which deletes apply to a file, and three decided which rows a key matches. Three inputs showed
that they differed.

| input | what happened | why |
|---|---|---|
| Rows `s = NULL`, `{k: NULL}`, `{k: 7}`, and a delete of a null `s.k` | compaction brought a row back | It compared whole structs in Iceberg's `StructLikeMap`. SQL compared leaves, which is what the specification says. |
| A delete of id 7 in EU, and then `region` is dropped | SQL and the client deleted id 7 in the US too | They compared decoded partitions, and a dropped column's values all decode as null. |
| A key's column is dropped | `T/plan` answered 500 | Iceberg's `DeleteFileIndex` looks each key up in the schemas that it is given. |

We wrote `DeletesContractIT` from the kinds of input and not from these three. Of its 25 cases, 17 fail on 0.1.0. The other faults
that it and a reading of the code found:

- The client told a null struct from a struct of nulls, as compaction did. It threw on a dropped UUID key.
- Compaction never merged a file under a UUID key, because Iceberg converts Parquet's UUID to `fixed[16]`. It also left alone a file
  whose struct was older than the key inside it.
- SQL took the two zeros for one key, and the Java readers did not.
- SQL applied a position delete to a file other than the one that it stated, if both were in one batch.
- SQL read null for a dropped key that a file has only in its partition.
- `T/plan` sent a dropped column's partition values, which Iceberg's client cannot parse.
- Compaction gave up on a delete file with a position above 2^31.

## Which deletes apply

| option | why not, or why |
|---|---|
| Iceberg's `DeleteFileIndex` everywhere | It is not public, needs each key's type, compares decoded partitions, and orders UUID bounds as signed. |
| Keep the old types, and go on comparing decoded values | Every reader would need the schema of each spec, to learn only whether two values are equal. |
| **Compare the catalog's bytes** | They survive drops and widenings, and make NaN equal and the zeros unequal, as the specification does. Compaction already did so. |

`DeleteScope` is that rule, and `DeleteIndex` finds a file's deletes by it. Iceberg's index also left out the deletes whose bounds
miss a file. Without that, a plan of an upserted table would give every later delete to every file, so `KeyBounds` does the same on
trusted bounds, and never for floats.

## Which rows match

A key is the list of its leaves, under Java's `equals`. The specification forbids floats as keys, but writers allow them, so we had to
choose for the zeros. We follow Iceberg's Java readers, in which they differ, since otherwise compaction would change what those
engines read. SQL compares a float key as text, with one spelling for NaN.

For a null struct we follow the specification and not Iceberg's Java reader. We ran that reader (1.12) over the whole suite. It keeps
the rows with a null struct, and throws on a dropped key, until compaction has applied the delete. From manifests it also missed a
UUID key by its signed bounds, which is one reason why manifests now leave those bounds out.

A dropped key's type comes from the delete file, made as wide as it could have become. A present key's type comes from the table.

## What is refused

Three kinds of delete have no meaning that survives compaction, so a commit with one gets 400.

- **A key that is a struct, list or map.** Adding or dropping a field inside it would change what it matches.
- **A new delete by a dropped column.** Compaction leaves the column's values out, and may be doing so as the delete lands. The row
  would vanish and come back, and a null key would then match every row. The shard checks the commit's schema id, so the refusal
  cannot race with the drop.
- **A delete for a partition whose column is gone.** The writer sees null there, so the file would join the null partition and miss
  its rows. Once partitions are compared by bytes that is silent, and compaction would then remove the delete as applying to nothing.

## One reader and one writer

The client used Iceberg's generic reader and `DeleteFilter`. Compaction used the internal reader behind checks of its own.

| option | why not, or why |
|---|---|
| Iceberg's `InternalReader` behind compaction's checks | It finds a struct's nulls in the first field that it reads. With none of its fields stored, the struct reads as null; with a constant first, it never does. |
| A reader that implements `ParquetValueReader` for partition values | Tried, and does not compile: the interface returns a type that is not public. |
| **Our own walk over both schemas, on Iceberg's readers of values** | One walk checks types, picks columns and builds the readers. A struct with no stored field reads the levels of any one column, and partition values are the struct's starting values. |

Compaction still decodes in its child process. `RowSource` is all that `data.deletes` knows of a file, and both the child's pipe and a
local reader give it. What compaction will copy is narrower than what can be read, and that is now one method, `requireExactCopy`.

The client reads a file's key columns in a pass of their own, as compaction does. That removed the code that put dropped columns back
into the schema and took them out of each row. It also reads each delete file once, and not once for each data file.

The client's writer is now that of ingest and compaction, behind a conversion from generic records. SQL writes through DuckDB.

## Cost

CPU time of all processes, on tables of 20 columns: the median and range of 3 to 7 rounds after warming up. The machine had a load
average of 50. The two versions ran at the same time, except in the first row, which has two runs of each in turn.

| work | 0.1.0 | now |
|---|---|---|
| Merge 2 files of 200,000 rows | 3.9 and 3.7 s (3.5 to 4.0) | 4.1 and 3.4 s (2.8 to 4.3) |
| Merge 5,000 files of 10 rows | 5.0 s (3.8 to 5.4) | 4.5 s (4.1 to 5.2) |
| The client writes 200,000 rows | 1.0 s (0.9 to 1.1) | 1.0 s (0.9 to 1.3) |
| The client reads them from 20 files | 0.70 s (0.56 to 0.84) | 0.88 s (0.75 to 1.03) |
| The same under 20 equality delete files | 1.8 s (1.6 to 2.0) | 1.2 s (1.0 to 1.3) |

Run in turn, the merge of tiny files first looked a quarter slower: 5.9 and 5.3 s against 4.1 and 4.4 s. We found no cause in the code,
and the difference went when both ran under the same load. Ingest's writer only moved. A plain read in the client costs a quarter more,
probably because each row is built twice, once as stored and once as a generic record. We left that, as large scans belong to engines.

## Wrong guesses

- We expected Iceberg's Java client to attach the EU delete to the US file when it reads our manifests. It read the right rows, and
  failed only on our plan.
- We first refused every delete under a spec with a dropped column. An engine's manifest can still carry the true value, so only a
  null is refused.
- We suspected that merged equality deletes could take too low a sequence number. Their inputs are sorted by it.

## Not done

A key inside a struct that a file lacks altogether is null to the Java readers. If the file's partition has a value for that key, SQL
uses it. No writer that we know makes such a file. It has since been [fixed](../bugs/delete-key-in-an-absent-struct.md).
