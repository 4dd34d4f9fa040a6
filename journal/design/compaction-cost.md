# What a merged file costs

## The problem

A small write's whole life may cost 0.5 ms of CPU, and compaction alone doubled the cost of a cluster that had just begun it. We aimed
at 0.1 ms for each merged file of 1 to 5 KB, child process included. **That is not reached at the usual size of a merge.**

## How we measured

One thread gives new tables their turn, over the real catalog code on in-memory rows and an in-memory store, with a real child. We count
the CPU of that thread and of those that fetch for it, and of all the child's threads but its compilers. Each figure is the median of the
last third of 12 to 400 merges. This has one replica's applying, and none of the network's or the disks' cost. *Plain* files are the
benchmark's: required columns, no compression. *Stock* files are from Iceberg's writer: optional columns, Zstandard.

The machine had a load average of 170 on 32 cores, so the versions ran side by side on the same four. Even so a merge of large files, which
nothing here should change, came out 40% cheaper. Trust no difference smaller than that, and nothing about a real cluster: we did not time one.

## The limit

| for a file of 4 rows and 10 columns, 1.5 KB | estimate |
|---|---|
| decode a footer and ten page headers | 5 µs |
| copy 40 values, and the file through a pipe | 3 µs |
| list its entry, and retire it on three replicas | 20 µs |
| a ninety-sixth of a turn: four log entries, an upload and a few reads at 0.2 ms each, and 1 ms for the output | 25 µs |
| in all | about 50 µs |

## The profile

We expected an object for each row to be the cost, and planned to merge by columns. It is not. With the new reader and exchange in place,
decoding rows and writing them took 2% of the worker's time, or about 3 µs a file. The rest:

| the worker, merging 80 plain files | share |
|---|---|
| the output: setting up its writer 8%, compressing ten pages 7%, its footer and the rest of closing 11%, its entry 7% | 33% |
| the catalog: the commit 14%, and listings, the pin and the layout 11% | 25% |
| fetching, with a virtual thread for each file | 10% |
| the exchange with the child | 7% |

In the child, a third went to parsing the table's layout and matching columns, once a turn, and a fifth to Thrift. So most of what is left is paid
by the turn and not by the file. Code that runs once a turn is also slow to be compiled: a node at `peak` has a dozen turns a second.
**We did not build the merge by columns** [until later](merge-by-columns.md). It would pay in the higher tiers, where a value costs about 0.3 µs each time that it is rewritten,
or some 20 µs more for each original file.

## What each change gained

Microseconds for each input, as worker + child, in merges of 80. Each row includes those above it.

| | plain, 10 columns | stock, 10 columns | plain, 100 columns |
|---|---|---|---|
| before | 117 + 48 | 152 + 118 | 321 + 448 |
| footers and pages read without Parquet's file reader (`f91f81b`) | 118 + 28 | 122 + 43 | 224 + 141 |
| many files in one exchange (`e471379`) | 121 + 26 | 115 + 38 | 218 + 132 |
| a cheaper output, one call to the store, and no separate release (`6369a00` to `1036b80`) | 121 + 34 | 101 + 38 | 186 + 143 |

Plain files of 30 columns went from 237 + 152 to 169 + 68. Merges of 255 plain files of 10 columns went from 72 + 50 to 41 + 18.

- **The reader** is the one clear gain here. `ParquetFileReader` builds a schema, statistics and column paths from every footer. We stop at
  Thrift's structures, compare the list of columns with the last few, and hand pages to the same readers of values. Statistics are built only
  for a filter. Zstandard and Snappy are called directly.
- **One exchange** for up to 128 files saves two switches between processes for each file. On this machine that was within the noise.
  A batch cannot tell which file ended the child, so it blames none: whatever it does not deliver whole is read again alone. A file that
  exhausts the child therefore ends two.
- **The output** of under 2,048 rows uses Zstandard's level 1, whose tables are smaller to clear for each page, and its entry no longer decodes
  the partition. We did not measure these apart.
- **The store and the log** cost nothing in this harness, so these are counts. A turn of 74 files made three calls to look them up and 74
  reads. It now makes one `readAll`, which is a message to each node that serves some. The pin ends in the command that ends the turn, so a turn
  has four log entries and not five, or one more if the table has no leave to write.

## Spreading the turns

A table got its turn 30 s after its 64th file. Now each wait draws a number from 65 to 128, by a hash of the table and the time of its first
file, so all replicas agree. If files stop coming at 64 or more, the turn still follows within 30 s. The wait of a seldom written table is drawn
from 10 to 15 minutes, which gives it a fifth more turns. The limits for a crowded table are unchanged, so no table gathers more than before at most.

In a model of 30,000 tables that start together, each with a file every 3 s at random:

| | turns a second, on average | in the busiest 10 s | files a turn |
|---|---|---|---|
| before | 135 | 503 | 74 |
| now | 104 | 160 | 96 |

The price is that a reader finds about 48 unmerged files in such a table, where it found 37.

| option | why not, or why |
|---|---|
| A slot for each table on a fixed grid of time | A grid of 30 s spreads too little. One of 3 minutes fills only half of a 6-minute cycle. |
| An early first turn, at any number of files | It spreads at once, but merges a new table of 20 files for no gain to its readers. |
| Wait a drawn share of the time that 64 files took | A table that has stopped would wait minutes, and the benchmark could not start in the steady state. |
| **A drawn number of files, or a pause** | It fits any rate. The due time slides, so we move it only every 15 s. |

The benchmark's stagger assumed a fixed cycle. It now starts each table when one in the steady state would next have a turn, and in the same model
the rate of turns is level from the stagger's end: 97 to 111 a second.

## Wrong guesses

- The first profile showed the child spending 70% of its time on printing footers as JSON. The harness had no logging configuration, so Parquet's
  debugging was on. The product has one.
- Thrift can decode a binary field in place, and we let it. Parquet takes a bound to be the whole array behind that buffer, so a filter skipped a
  row group that matched. `RowReaderTest` caught it. With binary fields copied, that way (`f91f81b`) saved the child only 2 to 4 µs a file, so the
  reader now shares `BoundedThrift` with the check of posted files. The table above is from before that.

## What is left

- Our own writer on Parquet's page store would save about a tenth of the worker's time. Iceberg's public way to statistics from a footer goes by
  the stored column names, which are sanitized, so it might miss a column's `write.metadata.metrics` setting. We kept Iceberg's writer.
- The claim could take the pin, and return the head and the listing. The commit could end the turn. That would leave two log entries.
  Tables now [share those commands](due-work.md#sharing-commands) instead.
- Larger merges are the simplest gain, as the figure for 255 files shows. They cost readers more files, and hold the shard longer.
