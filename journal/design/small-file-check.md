# Checking a small posted file inside the node

## The problem

Since [a damaged file was acknowledged](../bugs/damaged-posted-file.md), `POST T/files` decodes every file that its sender does not vouch for. That fix used
compaction's reader processes, and nobody measured it. `bench commit --one-call` at 3,300 writes a second then missed most of its writes, where 0.2.0 had missed none.

The check has to stay, and a file must not be able to harm the node. Parquet's decoders allocate whatever a length in the file says, and the usual codecs are native code.

## Where the time went

Four threads called `PostedFiles.prepare` in a loop, with a Snappy file of four rows and ten columns (2.3 KB). The figures are from the last of five rounds of two seconds.
The machine was overloaded and the compiler had not always finished, so only the large ratios count.

| | files a second | node's CPU, µs | reader's CPU, µs |
|---|---|---|---|
| footer trusted, no rows decoded: **the floor** | 29,000 to 47,000 | 55 to 64 | 0 |
| a reader process, all files for one table | 3,022 | 286 | 90 |
| a reader process, 200 tables in turn | **310** | 1,207 | 579 |
| the same without the reservation (Zstandard, tenth round) | 2,138 | 313 | 329 |
| **decoded in the node**, 200 tables | 8,288 | 174 | 0 |
| 1,000 rows (61 KB): a reader process | 172 | 2,790 | 1,715 |
| 1,000 rows: in the node | 956 | 1,782 | 0 |

The first guess was that decoding and the pipe were too slow. The collapse had another cause. After each file, the pool reserved a process for 2 ms for the same table,
which suits a compaction. Posts come for many tables, so each waited out that time. None waited the 500 ms that would have started a second process.

Forty values are under a microsecond of work, so the floor is the footer's check, which every post needs. In a profile of the new path, decoding is 20% of the check, and holding
the rows against the rules and the footer is 17%. The whole is thus 1.6 times the floor by the profile, and three times by the table. For 1,000 rows it is far from the floor, at about 170 ns a value.

## Options

| option | result |
|---|---|
| Trust the footer by default | It would bring the bug back. |
| Keep the processes, and drop the reservation | Seven times the rate by itself. It is kept for the files that still need a process. |
| Write a decoder that checks columns in place | Not built. It would be fastest, but the rules for values, statistics and nesting would exist twice, to save a few percent of a small write. |
| **Run the same decoder in the node, behind a budget** | Chosen. Lists, maps and structs need no further code. |

`BoundedUnpacker` stands between the stored pages and the decoder. It charges each length that the decoder would believe to a budget of 4 MiB: a page's unpacked size, a dictionary's
entries, the runs, and the copies of entries that they stand for. `SmallFileReader` bounds the file (128 KiB), its values (32,768), its pages, and the room for fields that it lacks.
Nothing waits during the check, so only as many budgets are in use as there are carrier threads.

The node's decoding can only accept. If a file is over a limit, has another codec or encoding, fails to decode or breaks a rule, a reader process judges it as before, in the same words.

### Zstandard in Java is too forgiving

The plan was to use aircompressor for both Snappy and Zstandard. Each was compared with the native library on 200,000 pages that had one byte changed.

| codec | both accept, with equal bytes | only Java accepts |
|---|---|---|
| Snappy | 114,494 | 0 |
| Zstandard | 59,047 | **2,130** |

The node would have kept files that engines cannot read, so Zstandard still goes to a process. So does gzip, whose decoder in the JDK is native.

### A page's count of values bounds nothing

The first budget charged a page of dictionary indexes for its count of values times the longest entry. But in a list of structs, the first field decides how many elements
are read, and nothing stops a required field at the end of its page. One long run could then have copied a large entry thousands of times. This was found by reasoning about the decoder,
and not by the mutations. The budget now charges what the runs themselves claim.

## That it accepts nothing new

`SmallFilesTest` mutates five files without checksums, from Parquet's Java writer and DuckDB. Whenever the node decodes a mutant, a real reader process must give the same
rows, to which the same `ValueRules` and `FooterAudit` apply. No round may allocate 8 MiB. With `-Dmutations=20000`, the node decoded 34,560 of 100,000 mutants, and the process agreed on all.

## The whole write

`bench commit --one-call --steady --skew 0 --rate 3300 --tables 2000 --seconds 20` ran on three nodes on one machine of 32 cores, with the two versions in turn. Its files are uncompressed.
Every run's check found each acknowledged write exactly once.

| run | missed, of 65,543 | CPU a write, µs | p50, ms | p99, ms | cores stolen by the host |
|---|---|---|---|---|---|
| before | 35,512 | 5,855 | a miss | a miss | 0 |
| after | 0 | 2,523 | 8.1 | 15.2 | 0 |
| before | 46,308 | 8,438 | a miss | a miss | 6.5 |
| after | 0 | 3,122 | 18.9 | 50.4 | 9.2 |
| before | 41,173 | 7,439 | a miss | a miss | 1.4 |
| after | 0 | 2,458 | 8.0 | 15.1 | 0 |

One call again costs about what two steps do. That is still three times the target of 0.8 ms, and the rest lies outside the check.

## Checking flat files in place

Above, we declined to check columns in place, to save "a few percent of a small write". That was wrong. In a profile of `bench commit --one-call` at 3,000 a second, the check took 222 µs, half of the API loop's time,
and 121 KB of the write's 292. Setting up Iceberg's readers, and auditing row by row, costs the same for four rows as for forty, and grows with the columns.

The fear was that the rules would exist twice. So the audit was cut in two. `ChunkClaims` has every rule about statistics, filters and indexes, and is told what each page really holds. `ChunkAudit` tells it from decoded rows, as before.
`FlatChunk` tells it from the page's own bytes, for a file with no nested column. The rules for values need only a page's least and greatest value, except that of UTF-8.

It too can only accept, and is stricter than the decoder: a page must be used up exactly. One budget of 3 MiB covers unpacked bytes, values, copies of a dictionary's entries and indexes, so files of about a megabyte no longer need a process.
`FlatFilesTest` mutates five files with every physical type. Whatever the flat check keeps, a reader process, `ValueRules` and `FooterAudit` must keep too, with an equal entry. They agreed in all of 100,000 mutations.

A footer's notes were also read anew for each file, and those of Arrow, pandas and Spark hold a whole schema. A node now remembers what the last notes of each shape came to. The benchmark's files have none, and this gain was not timed.

One thread's CPU for `PostedFiles.prepare`, in µs, in a loop and after a sleep of 1 ms. Each is the median of 400 calls in one run. The three ran side by side on eight crowded cores, and the same case differed by half between two rounds.

| file | at first | with [the footer on a tape](footer-pass.md) | and checked in place |
|---|---|---|---|
| 10 columns, 4 rows | 59, 125; 110 KB | 30, 80; 95 KB | 14, 49; 33 KB |
| the same, in the last round | 44, 151 | 54, 144 | 22, 63 |
| 30 columns, 4 rows | 181, 297; 308 KB | 129, 245; 248 KB | 38, 80; 84 KB |
| 10 columns, 1,000 rows | 1,192, 1,423; 1,186 KB | 1,412, 1,336; 1,169 KB | 246, 323; 33 KB |

Nested files still take the decoder, and Zstandard and gzip a process. DuckDB's files have footers that count as ambiguous, so they are rewritten as before.
