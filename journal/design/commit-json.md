# Reading a commit's JSON

## Two spellings of a bound

Iceberg's REST specification says that a `DataFile`'s bounds are typed values: `17`, `"2027-01-05"`. Its Java
`ContentFileParser` (1.12) writes and reads the binary form in hex: `"1100000000000000"`. A writer that follows either
is right to expect that it works.

Most values tell which they are. Strings and decimals need not: `"4142"` is both a string and the hex of `"AB"`. Read
the wrong way, it makes a filter skip a file that holds matching rows, and nothing reports an error.

| option | result |
|---|---|
| Accept one spelling | the other's numbers are refused, but its strings may still be misread |
| Guess for each value | misreads every id that happens to be hex |
| A field that names the spelling | no existing writer sends it, so it still needs a default |
| **Let the file's other bounds decide; leave the bound out if none can** | never misreads a file that keeps to either spelling |

One number or timestamp settles it, and nearly every event table has one. A file that mixes the two is refused. That
also catches most writers that quote their integers, whose 8- and 16-digit values look like hex. One that quotes them
all, in a file with no other telling bound, cannot be told from Iceberg's Java library, so [such bounds are left out](../bugs/quoted-bounds-read-as-hex.md).

## A cached schema

Typed values are read with the table's schema, which comes from a cache so that a commit needs no read. A stale schema
could drop a new column's statistics, or round a widened column's double to a float and so narrow its bounds. Refreshing
only on a parse error would miss both. So every commit carries the id of the schema that it was read with, the shard
refuses a stale one, and the gateway reads the body again.

## The first reader's cost

CPU time for one file with statistics for 10 columns (1.2 KB), on one thread of a 32-core machine that was busy with
other work; the range of three runs of 100,000 after a warm-up, from a throwaway program.

| | microseconds |
|---|---|
| JSON to a tree | 3.5 to 4.6 |
| body to a checked commit, our reader (tree included) | 9.8 to 13.9 |
| body to a checked entry, through `ContentFileParser` (hex only) | 13.6 to 15.2 |
| entry to JSON, our writer | 5.1 to 7.2 |
| entry to JSON, through Iceberg's file object | 7.7 to 10.6 |

We expected Iceberg's classes to cost several times more than ours, and were wrong. The reason to have our own reader
is the two spellings, not speed. At 50,000 commits a second, reading takes about 0.6 of a core.

## Reading without a tree

A profile did ask for more. Those figures are of a loop, and a real commit finds its code and its table's layout out of the caches. In the mixed load at 1,200 writes a second, on ten cores, reading
a commit took 210 µs of the 340 that the API's loop spent before sending it on: 45 for the tree, 41 for the fingerprint and 120 for the entries. At a tick, commits queue behind exactly that.

Three things forbid the obvious streaming reader, which would write each value as it met it.

- The table's UUID may come last, and the types of the bounds are not known before it.
- The fingerprint sorts fields, files and columns, and must stay what 0.5.0 computes, since a resend may meet that release's key or node.
- A column's six statistics are in six lists, and are stored together.

| option | result |
|---|---|
| A tree, with flat lists only for the statistics | A throwaway gained a fifth. The other layers remained. |
| Jackson's tokens into flat arrays | Not built. It would copy every string, and Jackson's own tokens were about half of the tree's cost. |
| **Our own scanner into flat arrays, with Jackson as the judge** | Chosen. |

`JsonScanner` makes one pass, and leaves a kind and a long for each value in a `FlatJson`. ASCII strings stay where they are. The fingerprint and the entries then read those arrays, in the old order of checks.
The scanner has no error messages. It gives up on a text that is malformed, is not UTF-8 or is near a limit. Jackson then either refuses that in its usual words, or spells it anew in ASCII for the same scanner.
So nothing has a second reader, and white space, escapes and any order of keys or columns are all scanned at once. Dates and times in their usual spellings no longer go through Java's formatters.

### That it reads the same

Commit `5bde996c` has both readers, and `FormerReaderTest`, which gives them bodies with every column type, both spellings of bounds, odd escapes and encodings, wrong values at any depth and damaged bytes.
Of 200,000, they gave equal commits for 117,703, and refused the rest. Both fingerprints were equal for every JSON object. So were the messages, with one exception that the test allows:
of several faulty bounds in one file, the old reader named the first in a hash table's order, and the new one names the lowest id. `b525b8c7` deletes the old reader. `CommitJsonTest` keeps the sums of its answers, and `FlatJsonTest` holds the scanner against Jackson.

### What it gains

One thread's CPU in µs, from a body's bytes to its fingerprint and encoded commit, receipt included, for one file of 30 columns (2.4 KB). These are medians of 700 calls in one run, on a machine with more
threads than cores, so only the ratios count.

| | in a loop | after a sleep of 1 ms | allocated |
|---|---|---|---|
| hex bounds, with a tree | 65 | 129 | 58 KB |
| hex bounds, flat | 33 | 75 | 27 KB |
| typed bounds and indented, with a tree | 77 | 151 | 73 KB |
| typed bounds and indented, flat | 43 | 105 | 39 KB |
| the scan alone | 5 | 10 | 5 KB |
| the scan and the fingerprint | 15 | 27 | 9 KB |

**We had hoped for ten times, and got two.** A loop that only copied bytes had suggested 8 µs, but it made no fingerprint and checked nothing. The rest is flat: the fingerprint's text, the receipt and its digests, the bounds, and the messages.

The columns still become `ColumnMetrics` messages before they are encoded. By the profile, making and encoding those is a tenth of the flat reader's time, and 3 KB of it. Skipping them would give a file's entry two forms inside the node,
and a check that looked at the wrong one would find no statistics, and pass. We did not think that worth 3 µs.

Smaller changes on the same path were not timed singly. Each replaced code that took 3 to 10 µs a write in the profile: routes are found in a tree of segments, a layout keeps its measured columns in two arrays,
an empty summary makes no map, and a plan copies each file's entry twice less.

