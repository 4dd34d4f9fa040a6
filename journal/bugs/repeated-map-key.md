# A copy of a map lost an entry whose key repeats

**Found by** an independent tester (a model), on the catalog.

**How it showed.** SQL gave `{k=1, j=3, k=2}` before a merge and `{k=2, j=3}` after it. A posted file that had to be rewritten goes through the same code.

**Cause.** Parquet stores a map as a list of pairs. Iceberg's reader put them in a Java map, and so did `RowCodec` at the other end
of the reader process's pipe.

**Fix.** Both now fill a `MapEntries`, which keeps each pair in order. Leaving such a file alone would have been less code, but its
deleted rows would never have been erased. The Java client still gives its caller a Java map, in which the last value wins, as Parquet's specification says.

**Cost.** None expected, since a list is cheaper than a hash table. Not measured.

**Test.** `ForeignFilesTest.keepsEveryEntryOfAMapWhoseKeyRepeats` reads the merged file with DuckDB. It failed before the fix.

## In a posted file

**Found by** an independent tester (a model), on the clients. A posted file with such a map was accepted. SQL's `x['a']` then gave the first value, and Spark the last.

**Cause.** Posted events were checked for a repeated key, and the rows of posted files were not.

**Fix.** Both now use `MapKeys`, and the file gets 400 with its row and column. Keeping only the last value would have dropped one in silence.

**Cost.** A set of keys for each decoded map of two entries or more. Not measured.

**Test.** `test_files.py#test_a_map_whose_key_repeats_is_refused` failed in all eight cases before the fix.

An independent tester (a model), on that fix, then posted the keys `0.0` and `-0.0`. They passed, since their texts differ, and SQL gave the first value for both.
`MapKeys` now takes the zeros for one key, as SQL does. `test_files.py#test_both_zeros_are_one_key` failed before that.

## In a file that is not decoded

**Cause.** A file that was posted with `trust-footer` was never decoded, and no footer shows a repeated key. pyarrow takes a map as a list of pairs, and writes whatever it is given.

**Fix.** Such a file is now decoded if it has a map, unless Java wrote it. A sound one is still kept as it is.

**Cost.** It loses the fast way, and has the limits of a decoded file. Not timed.

**Test.** `test_files.py#test_so_it_is_in_a_file_whose_footer_is_trusted` failed in both cases before the fix.

## In a file that a writer commits

At first we left this open. A commit names files that may be gigabytes, and decoding them all would put that work between an engine's load and its compare-and-swap.

| option | verdict |
|---|---|
| Decode every file that has a map | A large Spark job's commit would take minutes, and Java's small commits would lose their upload receipts. |
| Check after the commit | That could only report the file. |
| Read just the keys, inside the node | It needs a second, bounded decoder for every encoding. |
| **Decode the map columns in a child process, if the footer leaves a doubt** | Chosen. The others were judged by reading, and not built. |

**Fix.** `MapWriters` is now the one rule for posts, receipts and commits. It believes DuckDB, whose equality is SQL's. It believes Iceberg's Java library and Trino if the keys are text, integers or times.
Every other file with a map is decoded, which now includes a trusted post from Parquet's plain Java writer, and one whose keys could be both zeros. Its receipt carries no numbering, so its commit looks at it.
`RepeatedKeys` remembers the sound files, so that a writer which lost its race during the check does not lose each retry for the same reason.

**Cost.** A file without a map costs one pass over its list of columns, which is already in memory. A believed file with a map costs a skip through its footer, and one more read if that is over 64 KiB. Neither was timed.
On four busy cores, a whole append by PyIceberg with the check took 0.2 s for ten rows and 2.2 to 2.5 s for two million entries. The first on a node took 2.6 s, since it starts the process.

**Tests.** `test_files.py#test_so_it_is_in_a_file_that_an_engine_commits` and `#test_so_it_is_in_a_native_commit_with_a_receipt` failed before the fix. `MapWritersTest` shows which of Java's files are spared.

## The files that are still believed

Spark can write a repeated key without looking at it, and its file is believed. So are Avro and ORC files, and files that our decoder cannot read. We had listed this as an open bug,
saying that SQL and Spark read such a map differently, but had not run it. When we did, that was wrong.

| file | what happens |
|---|---|
| Parquet that Spark wrote from `from_json('{"k":1,"j":3,"k":2}', ...)` | It is committed with all three entries. Spark and our SQL both give `m['k'] = 1`, a size of 3, and the same keys and values in the same order. |
| Avro or ORC | Our SQL refuses the file, whatever it holds, and compaction leaves it alone. Engines read the bytes that were uploaded. This is from reading the code. |

So no entry is lost, and our SQL answers as the writer's own does. The last value wins only where a program turns the entries into a map of its language, as Spark's `collect` and our Java client do.
That is probably what the tester saw. It happens with any catalog, and is now listed among the faults of other programs.

We could only refuse such a commit by decoding every map that Spark writes, at about a million entries a second, and would then refuse large honest jobs for their size. We did not.

**Test.** `SparkIT#sparkAndSqlAgreeOnAMapThatSparkWroteWithAKeyTwice` passed with no change to the product. Trino was not tried.
