# Ingest: choosing types, and batching

## Types

The first request that has a field fixes its column's type for good: Iceberg widens `int` to `long` and `float` to
`double`, but never `long` to `double`. So the guess must leave room for ordinary drift, and what still does not fit must
be refused, not bent. The options for a number were reasoned through, not measured:

| a new number becomes | 10, then 9.99 | 9007199254740993 | 0.0012345678901234567 |
|---|---|---|---|
| `long` if whole | blocks the stream | fits | fits only if it comes first |
| `decimal(38, 18)` | fits | fits | refused, and any computed double can look like this |
| `string` | fits | fits | fits, but no query can add it without a cast, and bounds prune nothing |
| `double` | fits | refused | fits |

We take `double`, since most senders hold their numbers in one. Its weak case is large ids, so a field named like an id
becomes a `long`, and so does any field whose first request has a whole number that a double would round. The price is that
a count reads back as 3.0, and that a field like `nonce` which starts small and later passes 2^53 is refused.

"Would round" needed a definition, since no double is exactly 9.99. A whole number must be held exactly. Any other must be
what the double prints as, in its shortest form or to as many digits as were written; that admits C's `0.10000000000000001`.
Values stay text until their column is known. Jackson's copy of a nested object passes numbers through a double, so we copy
their spelling.

Objects stay JSON text. Making structs of them would let one customer's map keyed by user id use up the columns.

A dropped column's name was first looked for in the table's old schemas, and is now in its [history of names](column-identity.md).
The same look-up sends a renamed column's old name to it.
A value for a dropped column refuses the request: leaving it out unasked would be a silent loss.

## What messy files showed

We ran 124 re-spellings of two sample files against a cluster, making a table from each, and the 76 of the CSV against a
declared table. We had expected trouble from encodings and line ends. The silent misreads were all in guessing, because
`string` takes anything:

- `05/01/2027` made a text column. It is now refused as ambiguous, as it already was for a declared date.
- A header `user id` added a second column beside `user_id`. Spaces now match underscores.
- One `NaN` made a column of numbers text.

`$9.99`, `5 Jan 2027` and a row of totals still make text columns in a new table. Nothing is lost, and a declared table
refuses them by line and field.

Re-spelling one file could not show what happens between two. Postcode `10115` made a `double`, and a later request's `02134`
was stored as 2134; ids `7` and `007` became one. The types that can be guessed now refuse such codes, at the price of refusing
zero-padded amounts too. `int` and `float` are always declared, so they still take a month written `01`.

Parquet from DuckDB showed that Iceberg's schema conversion makes a UUID `fixed[16]` and throws on `uint64`, and its
reader is known to take nanoseconds for microseconds. The command therefore spells Parquet's values as JSON, and the
server checks them like any others. That is slower than adding the file as it is, but it partitions the rows.

A later run of 129 re-spellings, read back through SQL, found one more silent misread in a declared table: with `, ` between cells,
`u17` was stored as ` u17` and would have joined to nothing. A header padded throughout now means that the cells are.

Two refusals were false as well. A resend's fingerprint covered the body alone, so the same bytes under another `timezone` were
acknowledged and ignored. And when the shard refused our own file as too old, the sender got a final 400 while its twin landed through
another node; the torture run found that with a clock step. It is now a 429.

## Guesses that changed a value's meaning

A first post with `"plan": "pro"` and `"plan": 5` made a JSON column, so `plan = 'pro'` found nothing. Keeping `5` apart from `"5"` had seemed the careful
choice, but nobody compares with `'"pro"'`.

| option | against |
|---|---|
| refuse the post | ordinary drift would block a stream |
| a plain `string` column | it refuses the next post's `7` |
| let every `string` column take numbers | a declared column would stop catching mistakes |
| drop the quotes in every JSON column | one `"none"` would make `props ->> 'a'` fail for the whole table |
| **a second comment, `any value`: strings as they are, the rest as JSON** | `5` and `"5"` become the same |

A column that began with only objects or arrays is still JSON, and a later string in it has quotes.

`.097` made a column text, because the guess had its own pattern for numbers, narrower than the reader's. So did `5.`, `+1.5`, `,097`, `1,5E+03` and pandas'
`inf`. Some of these may really be text: a column of `+49`, or someone named Nan. They count as numbers only beside a value that surely is one. With `decimal-mark` set,
`1.234,5` fitted no type and fell back to text in silence, right after we had told its sender to set the mark; it is refused now. `n/a` beside numbers
still makes text. Reading it as null would be a guess that loses something.

A post over 1,000 days left an empty table, since the first reading had no partitions. Staging the table and naming it after the commit would cover every refusal,
but each refused or racing first post would leave a hidden table until its time ran out. Dropping it afterwards could take another sender's rows along. So the post
is read once more with the table's real partitioning, and its key's age is checked, before anything is made. The command does the same for Parquet. A 429
after the create still leaves the table, for the resend to fill.

## Ordinary events were turned away, and odd files were not

The rules above were strict in the wrong place. A time from Go or Java, a title that a browser had cut inside an emoji, or `18` after
`"anon-7"` refused a whole batch, and the sender had no way to get it in. Meanwhile anything at all could make a `string` column in
silence, for good. [The bug's file](../bugs/events-misread-in-silence.md) has those cases.

**What now lands.** We had kept numbers out of `string` columns so that they would catch mistakes. What they caught was drift, at the
price of 999 good events for one. A value now lands if its column holds it without loss. Only two changes lose anything, and the reply
counts them. A time is cut toward the past, since rounding could move 23:59:59.9999999 into the next day's partition. `ingest` sends
Parquet as JSON, so it would have started to cut too; it sets `exact=true`, which keeps the old rules.

**What is now refused.** These options for a new CSV column of numbers beside other text were reasoned through, not measured:

| rule | against |
|---|---|
| always text, as before | `max(seats)` is `5` of 5 and 40, with no warning |
| always refuse, or refuse when most are numbers | ids `17` and `anon-7`, postcodes, and versions `1.2` and `1.2.1` are ordinary |
| read `NA` as null and `$9.99` as 9.99 | Namibia and the currency are lost |
| **refuse only if every other cell is a known word for no value, or a number with a format** | one typing mistake among numbers still makes text |

`\N` is null with no option, since nobody means it as text. JSON strings get less suspicion than cells, because their sender chose the
type: `"1.10"` alone stays text, and `"n/a"` beside numbers still makes a column of any value, so that a stream is not blocked. Blanks
beside real numbers make a number column, as they would have in a later post.

**The first rules guessed too much.** They were tuned on files that had been misread, and nobody had tried posts that only resemble
those. An independent tester (a model) did, and compared the answers with release 0.3.0.

| guess | what it broke | now |
|---|---|---|
| A quoted number beside a real one is a number | Versions `2`, `"1.10"` and `"1.1"` became two values, and `"anon-7"` could never follow `17` and `"18"` | deleted |
| A JSON string may be a date in any spelling | `"10.0.1904"` was refused, and a search for `"March 3, 2027"` made a date column that refused every later search | only with the year first, with `date-order`, or as the event's time |
| Letters after a number are a unit | The network `4g` and the interval `5m` were refused | only after a space, so `5kg` makes text again |
| `SUM` and then cells that start with a digit are totals | An event with a time was refused | a line with a date is an event |
| A semicolon under a header of one cell shows a title | A column of user agents was refused | not if the cell is quoted or the header is an identifier |

The costs are not equal. A person uploads a file, reads the refusal and sets an option. Nobody watches a stream of JSON, and text that
is kept as it was sent can still be cast.

**Quotes.** Reading all TSV without quoting would be right for database dumps and silently wrong for pandas and Excel. So the default
stays, and a record that both kinds of writer could have produced is refused. For commas, the first idea was to refuse any quoted cell
whose lines each have the header's width. An address of two lines in a file of three columns does that, so it takes four delimiters.
That let stray quotes merge the rows of narrow files. Records differ from an address in that their lines resemble each other, so fewer
delimiters now suffice if the first and last lines have a cell in the same place that differs only in its numbers. Prose has no pipes, so
between those one is enough. Two or three narrow lines of unlike words between commas are still read as RFC 4180 says.
Our first try at this refused a last cell that ended in a line break, since its only line resembled itself. The tester caught that too.
Lists such as `12, 14` also passed for records, so a space after a delimiter now marks a short cell as prose.

**Figures.** We wrote three samples again in 208 ways, and made a table from each. Before, 30 gave another result with no warning. With the first rules (we did not repeat this after relaxing them) 4
did, and were right: three had an extra column, and one had all of its JSON numbers in quotes. An independent tester (a model) had
counted 26 of 188 with other samples.

Reading an event of five or six fields into a row costs about 0.4 µs more. In three alternating runs on a busy machine, by the thread's CPU time, JSON
took 2.45, 3.27 and 2.37 µs before and 2.95, 2.89 and 2.86 after, and CSV 2.22, 2.29 and 2.14 before and 2.60, 2.65 and 2.53 after. We did not find out which check costs it.

**Surprises.** Jackson takes the escape of a lone surrogate in a value and refuses it in a key, so a reader in front of it writes those
escapes out. Its CSV parser knows whether a cell was quoted, and tells only a subclass. CSV cannot spell a surrogate at all; there half an
emoji is bytes that are not UTF-8. Replacing every bad byte would have turned a file in windows-1252 into question marks, so only the
start of an emoji and an encoded surrogate are let through. Java does not tell a decoder that its input has ended, so a half at the very end of a file was
refused until we put a line break after it.

## Batching

A post waits as its own bytes, which the gateway already counts, and is parsed when its batch is made. A batch that loses to
a schema change, or holds a key that has landed, is then simply made again from the text, with no half-converted state.

- **When.** A fixed delay would tax quiet tables, and no delay gives a busy one a tiny file for every round trip. A post to
  a quiet table goes at once, and the next batch starts 250 ms after the last began.
- **Where.** Each node batches what it receives. Forwarding to one owner a table would make up to a third as many files on
  three nodes, but needs ownership and failover, and keys already make any node safe.
- **Keys.** A post with no key gets a random one. Otherwise, if a commit were sent twice and answered "these keys are
  known", the keyless posts in it would look unapplied and land again. For the same reason the files of a batch that did not
  land are left to the orphan sweep. The shard refuses a whole commit for one stale or reused key, so we then ask key by key.
- **Memory.** Text says little about rows: `{}` on a table of 1,000 columns is 8 KB. Rows are counted as they are made. Each
  of 16 threads may hold 16 MiB, and one at a time 256 MiB, so a large post waits and is never refused for another's sake.

One small run of `bench ingest`, on three nodes and a 32-core machine with a load average above 100 from other work: 50,000
events/s over 100 tables gave p50 82 ms and p99 329 ms from post to visible, with none of 1,498 posts missed. That shows
only that it works. Most of that p99 is probably the 250 ms between batches.

At full size, 500,000 events/s over 1,000 tables on a quiet machine, we expected to find bottlenecks and found none that mattered: p99 was 263
to 269 ms in three runs, on 12 to 18 of 32 cores. Beforehand, a profile at 60,000/s had put parsing and encoding at about 12 µs an event,
three fifths of it in Parquet's writer. The one change was to skip dictionaries in small files; its effect
was not measured alone. A 30 s run flatters the result, since a table is first compacted after 128 files. In a run of 170 s the machine's use rose to 25 cores for half a minute at about that point, and p99 was 269 ms.
