# What an event costs

## The problem

An event cost the nodes 19.5 µs, in posts of 500. DuckDB turns the same JSON into Parquet for 2.8, and the target is 6. The plan was to parse events straight into
columns, on the guess that building rows was the cost.

We first profiled one thread that read posts of ten fields into rows and wrote them as Parquet in memory. That took 9 to 12 µs an event, so about half of the
19.5 is the post's own write and its garbage. Building rows hardly showed. Reading one timestamp with patterns took a quarter of the whole, and
`Matcher.group(String)` copied the pattern's map of names for each match.

## Each change by itself

These are the thread's CPU times for a post of 500, in three rounds in which all variants ran side by side on a busy machine. Allocation is the steadier figure.

| | reading, µs | allocated, KB | kept |
|---|---|---|---|
| before | 2,577, 3,383, 3,384 | 3,780 | |
| the usual spelling of a time is read without patterns | 1,902, 2,027, 2,166 | 2,950 | yes |
| a column's comment is not split by a stream for each value | 3,128, 3,192, 3,209 | 3,390 | yes |
| nested JSON is copied by hand, without a generator | 2,997, 3,361, 3,457 | 3,560 | no |
| all three | 1,695, 2,039, 2,106 | 2,340 | |

Writing took 1,700 to 2,600 µs in all of them. `IsoMomentsTest` holds the quick reader to the patterns' answers and refusals.

Copying by hand gained no time that we could see, so the library's generator stays.

**Snappy for files of under 32 rows** cut the writing of a post of five events from between 297 and 372 µs to between 141 and 186, since Parquet sets up a
Zstandard stream for each page. We did not keep it. The same writer serves compaction, whose codec the manual promises, and the gain is under a tenth of such a post.
The commit "Try copying nested JSON by hand, and Snappy for tiny files" has both losers, and the next one removes them.

## What is left

Jackson takes about 1.4 µs an event, converting values 1.5, and Parquet's writer 3.4. A writer of our own for flat tables might save 2 µs, at the price of a second
implementation of statistics that engines prune by. It is not built.
