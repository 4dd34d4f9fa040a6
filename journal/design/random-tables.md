# Random tables against a model

## The problem

Release 0.1.0 gave wrong rows at many edges, and each had been found by someone who thought of that edge. Its one random test compared our SQL
with plain DuckDB, on ten flat columns, and so could see no fault that DuckDB shares, and none in another reader. The fixes needed a check
that did not start from their own list of inputs. [The manual](../../docs/internals/random-tables.md) says what it draws and how to run it.

## Choices

**The model uses the JDK alone**, and `ModelTest` holds it to that. Iceberg's evaluators and transforms are among the suspects, and so is
DuckDB. It has its own Murmur3, transforms in `BigInteger`, and three-valued logic. Rows are keyed by the model's own field ids, and all whole
numbers are longs and all floats doubles, so a rename, drop or widening changes no row of the model.

**The model does not predict files.** An equality delete reaches one partition of one spec, and an `UPDATE` moves a file's other rows to the
present spec. Predicting that would copy the product's choices. So the test reads only the `id` column of each file to learn where rows are,
and checks separately that every row is in the partition that its transform gives.

**`T/files` and `T/plan` are readers too.** Checking only that they keep a matching file would miss wrongly attached deletes. The test applies
the listed deletes to the listed files' ids, and the result must be exact.

**Compaction is made due through the public routes.** There is no call that asks for it. A table gets a turn at once after 64 new files, and a
small file is rewritten if a delete may reach it. So the test adds and removes some padding, and commits an equality delete of an id that no row
has. It then waits until no delete file is left, which also fails on any file that compaction leaves alone. The first version wrote 64 such
deletes, and every rewrite read them. The last delete can linger until erasure next looks, so the cluster has `compaction.erase-seconds=4`.

**Java drives and PyIceberg is a child**, because four of the readers and the harness are Java.

**Many small tables, few filters.** On four busy cores, four readings of nine filters through every reader ran 8 tables a minute, with most of the time in the nodes.
Nearly every fault showed on the filter `true` or on one check, and needed a rare table. So a table is read three times, and only the readers that
read no rows get 16 filters. One node with the optimizing compiler ran 35 tables a minute, and most of the search was done there.

There is no shrinking of steps. A table has at most 30, and the filter is cut to its smallest failing part. That was enough for every fault below.

## What it found

It was written while the known faults were being fixed, and met those again: overflowing `hour` and `truncate`, days before 1970, UUID order,
signed zeros, 24:00:00, the undecodable bounds after a widening, the 500 of a plan after a drop, and files without field ids. These were not on that list:

| fault | cause |
|---|---|
| SQL stored `-0.0` as `0.0`, or the reverse, also in rows that an `UPDATE` only copied | DuckDB's Parquet dictionary takes the two for one value |
| `T/files` as JSON showed null for a partition whose column was dropped, so a reader applied one partition's delete to another | the value has no type left; such files now have a `partition-key` |
| PyIceberg missed rows, or failed, on a table partitioned by a `fixed`, and its commits were refused | Iceberg 1.12 writes and reads a length before the value, which Avro does not have |
| A partitioned SQL write failed now and then with `Out of buffer`; one table in 700 met it, and sending the statement again worked | DuckDB caches footers by path, and statements reused their outputs' paths. Alternating two files of one size failed 4 writes of 30 |
| Compaction left files alone for ever under an equality delete by a UUID | its type check did not take the delete file's column |
| An infinite constant was a 400 in `T/files`, `T/plan` and the Java client | Iceberg's parser does not read what its writer writes |
| SQL could not insert a far date under `day`, `month` or `year` | it went through microseconds |
| SQL refused `bucket(2147483647, c)` | it read nine digits |
| Ingest refused the empty key of a map of `binary` | it took a blank cell for null |

My first guess about `fixed` was that only Iceberg's reader was wrong, and I added the length on import. The next run showed that its writer adds
one too, so Java agrees with itself and with nobody else. No form suits both while the Avro type is `fixed`. Manifests now declare it as `bytes`, and the import takes either.

## Planted faults

Each was planted alone, and the 14 fixed seeds were run on one node.

| fault | seeds that failed |
|---|---|
| an equality delete reaches the rows of its own commit | 7, 8, 11 |
| SQL matches no null key of an equality delete | 8, 9, 10 |
| filters order UUIDs as signed | 3, 12, 29, 59 |
| `day` rounds towards zero | 7 |
| filters tell the two zeros apart | none |
| SQL writes negative zeros through a dictionary | none |
| SQL's join with equality deletes ignores the partition | none |

The three that were missed were then planted together, and 186 seeds from 13 on were run. Each failure was put down to a fault by its symptom.

| fault | seeds that failed |
|---|---|
| filters tell the two zeros apart | **31**, 43, 95, 168 |
| SQL writes negative zeros through a dictionary | **70**, and probably 153 |
| SQL's join with equality deletes ignores the partition | **26**, 41, 106, 108, 109, 148, 188 |

The bold ones joined the fixed seeds, which so catch all seven. But they were picked for these faults, and a fault that one table in a hundred shows
will still pass them. So they remain a smoke test, and a change to pruning, deletes or Parquet needs a longer run.

## Runs

Most of the seeds 1 to 990 ran on one node while the faults were being fixed. After seed 400 only one failed, for the footer cache.

The first run on three nodes was stopped after five minutes. It shared its four cores with builds and two other test runs, at a load of 175, and three of
the first statements passed the test's limit of 30 s, since their processes have a low priority. The test now waits two minutes, as the other cluster tests do.

The hour on `3986485` drew 964 tables from seed 10000 on, and compared 148,857 filters. SQL, `T/files`, `T/plan` and the Java client gave no wrong
row. **Nine seeds failed.** The seven that were not simply left out pass on `fa04a12`.

| seeds | failure | whose |
|---|---|---|
| 10397, 10447, 10456, 10783, 10817, 10827 | An `int` whose `truncate` overflows is filed under the least `int`. Once the column is widened, the true partition fits, and it is not the stored one. In 10397 PyIceberg then missed rows. | Ours, and fixed: see [the journal of pruning](pruning.md#a-stand-in-is-no-value-to-store). |
| 10138, 10671 | A `not-starts-with` skipped a `truncate` partition. | PyIceberg's; now left out. |
| 10911 | PyIceberg missed rows of a null struct, for `is-null` on a field that had been required. | PyIceberg's. It binds the filter again to each file's schema, where the field is still required, and `is-null` becomes false. Its plan is right. Shown with no server, and left out only for its scans, and only for rows whose struct is null. |

The hour was then repeated on `44b6211`, from seed 10000 on: 1,239 tables, and none failed.

After the tail of appends and the manifests made in memory, a run of 28 minutes on `e68ec02` drew 647 tables from seed 20000 on, and one failed. Seed 20089 had PyIceberg append under an identity partition of 150 `é`. It escapes the value into the file's key,
which passed the 1,024 bytes that we and S3 allow, and the upload was refused with that reason. The test now accepts that refusal, for a key of that
length only, and goes on to check that nothing changed.

## What is left out for PyIceberg

PyIceberg was the only reader of our manifests, so nothing read them while a table had an equality delete. Iceberg's Java library now plans every whole table from them.
We also gave it eight filters once. Of the 21 fixed seeds, two then failed, in ways that match the library's known faults: a constant whose `truncate` overflows, and `-0.0`. So it gets no filters.
Spark still reads no random table. PyIceberg 0.12 was not on conda-forge, so no test runs it.

`PyIcebergLimits` has these cases, and a run counts each. `test_pyiceberg_faults.py` shows the faults with no server, and fails when an upgrade
fixes one. A crash is matched by its exception and function, so the filter is still tried wherever it works. A second reader takes only PyIceberg's
plan, which keeps our manifests under test for the filters that Arrow cannot apply.

| PyIceberg 0.11.1 with Arrow 25 | left out |
|---|---|
| refuses equality deletes | readings while the table has one; half of the tables get none |
| needs the optional `pyiceberg-core`, which conda-forge lacks, to write other transforms than identity | those writes |
| has only the years 1 to 9999 | writing other years; filters on which it overflows |
| lets a null or NaN pass some negated checks, and tells the zeros apart in a set | only the rows whose fate hangs on that check |
| takes a field of a null struct for present if it is required, or was when the file was written | the same; writes that are partitioned by one |
| reads and writes a null list or map of structs as empty | the difference between those two |
| takes infinity for no `float` | filters with that constant |
| narrows a constant to an older file's type | filters on a widened column whose constant the old type lacks, but not their plans |
| rounds a `double` partition to a float, and never matches a UUID partition | comparisons of those columns |
| looks for a `truncate` or `hour` outside its type | comparisons of that column, while a row is in such a partition |
| truncates the prefix of a `not-starts-with`, and skips that whole partition | that check, with a prefix longer than the column's `truncate` |
| hashes the decimals -128, -32768 and so on with a byte too many | those constants on a bucketed column |
| finds no deletes in a partition of NaN | readings while the table has one |
| cannot write a NaN partition, writes rows twice if both zeros are partitions, and raises a bound to a surrogate | those writes |
| cannot test a list or map for null, compare UUIDs, order a null partition, or give an empty result with a nested UUID | filters on which it raises that |
| cannot read an Avro schema that names a type twice, as for two UUID partition fields | the same |
| spoils a map from which it deletes rows, and may abort | the same |
| cannot widen a required field under a null element | the same |

The last needs a file that stores the required field as optional. All of DuckDB's do, so our SQL is half of the cause. The file is valid, and the failure is loud.
