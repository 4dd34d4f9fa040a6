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

**Tests.** `ExportedFilesTest`, `NewColumnsTest#aNumberDoesNotMakeNumbersOfTheStringsBesideIt`,
`NewColumnsTest#noOtherDateTakesThePlaceOfAnEventTimeThatCannotBeRead` and
`IngestCommandIT#theOptionsForAFileHoldForEachOfItsParts`.
