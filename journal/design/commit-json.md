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

## Cost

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
is the two spellings, not speed. At 50,000 commits a second, reading takes about 0.6 of a core. A streaming reader with
no tree is the next step, if a profile ever asks for it.
