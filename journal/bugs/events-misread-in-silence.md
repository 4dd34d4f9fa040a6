# Posted files lost rows, and numbers and times became text

**Found by** an independent tester (a model), who posted files as people save them.

| how it showed | cause | fix |
|---|---|---|
| A TSV of five searches got 200 with two rows | `"red shoes` opened a quoted cell, and `27"` closed it three lines later. The record still had the header's width | A record that may have been written without quoting is refused, until `quote` says which it is |
| `max(seats)` of 5, `\N` and 40 was not 40 | One cell that was no number made the new column text. So did a first post with only `""` in it | `\N` is null, and blanks give a column no type. `NULL`, `$9.99`, `(5)` and their like are refused, with the option that settles them |
| A table was partitioned by `account_created` | Its `timestamp` had nine decimals, so it became text, and the other date was the only time left | Such times are cut and counted. A time that still cannot be read stays a candidate, and refuses the post |
| `4 Mar 2026`, and in JSON `04/03/2026`, made text | Only dates with the year first were read, and only cells were checked for the others | Names of months are read, and the rest need `date-order`. In JSON both stay text, unless that option is set or they are the event's time |
| A TSV that began with a comment made a table of one column | The comment had no delimiter, so commas were assumed | That is refused, and `skip-lines` skips it |
| A spreadsheet's totals landed as an event | Nothing looked for them | Such a last line is refused, until `total-row` says what it is |

The common cause is that `string` takes anything, so each failure to read a value ended as a success.
[The design's file](../design/ingest.md#ordinary-events-were-turned-away-and-odd-files-were-not) weighs the rules.

A second tester (a model) tried those fixes before they were released, and found these.

| how it showed | cause | fix |
|---|---|---|
| `2`, `"1.10"` and `"1.1"` in a new field were two distinct values | The fix let one JSON number make numbers of the strings beside it | They stay text |
| Stray quotes in a file of four columns gave two rows of three | The check needed four delimiters inside the quotes | Lines that resemble each other are refused too |
| `birthday` partitioned a table that had `timestamp_ms`, an `event_date` of `20270105`, or a null `timestamp` | None of these counted as a candidate | They do, and beside bare dates so does a text that has a year and a time of day, and is no sentence |
| `"02134"` became 2134 in an `int` column, and the hash `"1234e56"` a `double` | Strings had come to be read like cells, whose zeros a declared `int` takes for padding | Both are refused (`ValuesTest`) |
| A first post of only `NULL` made later numbers text | The word was refused only beside numbers | It is refused alone too |

Two of those fixes left a part of their kind open, which we knew and closed later.

| how it showed | cause | fix |
|---|---|---|
| `eu,"great` and `us,bad"` became one row. So did stray quotes in a file with a space after every comma, or around a line of another width | A short cell was suspect only if its lines resembled each other, had no space after a delimiter, and all had the header's width | The burden is reversed: lines of the header's width are refused unless something speaks for one cell. That is a delimiter used as in prose, or an earlier sign that the file quotes its cells. Like first and last lines are refused whatever lies between |
| The cell `02134` became 2134 in an `int` or a `float`, and `1234e56` a `double` | We took a declared type as leave to drop zeros, for the sake of months such as `01`. But people declare `zip int` too | Every column of numbers refuses codes and hashes. Two digits still land in those two types, and `leading-zeros=drop` lets longer padding through |

No rule can find every stray quote, because the result is a valid file. `eu,"Great app` followed by `Thanks, Bob"` is byte for byte what
Python's `csv.writer` makes of one note, and any quoted lines in a file of one column are too. Where a file is valid RFC 4180 and nothing
in it tells otherwise, that reading is the right answer. Refusing all such cells would turn away ordinary addresses and notes. The new rule's price is
that `"1 Main St` and `Boston,MA"`, as the first quoted cell of a narrow file, now need `quote=double`. Only earlier lines count as a sign of
quoting, since the command line has sent a file's first parts before it sees the last.

The manual of 0.3.0 let an `int` take any whole number in range, so refusing `00125` breaks a sender of padded numbers. We chose that over
a silent loss, and the option is the upgrade step. Refusing `01` too would have been one rule fewer, but would stop every file with a column of months.

**Tests.** `ExportedFilesTest`, `NewColumnsTest#aNumberDoesNotMakeNumbersOfTheStringsBesideIt`,
`NewColumnsTest#noOtherDateTakesThePlaceOfAnEventTimeThatCannotBeRead` and
`IngestCommandIT#theOptionsForAFileHoldForEachOfItsParts`.
