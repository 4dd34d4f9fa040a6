# Values changed in silence on their way in

**Found by** an independent tester (a model), on the clients, in eighteen cases. The quoted string and the exponent were known already.

| way in | what changed | cause | fix |
|---|---|---|---|
| `append`, `write` | numbers were rounded, nanoseconds cut, and half a surrogate pair became `?` | a second converter, built on Iceberg's lax parser | they use the events' converter, through `ExactValues`. That now takes signed years, which `read` prints |
| the Java client | half a pair became `?`, and a nested record with its fields in another order was written by position | no check | refused |
| `ingest` of Parquet | text was taken for hex, and nested bytes became hex | rows travel as JSON, and the check of types covered one direction at the top level | the two types are compared at every depth |
| the same | JSON was quoted twice | it travelled as a string | text for a column of JSON is parsed |
| the same | the double 2^62 became another `long` | its shortest spelling | large whole numbers are spelt exactly |
| `POST T/files` | milliseconds wrapped around | Iceberg's reader multiplies unchecked | refused |
| the same | a name went back to a retired column | once nobody had the name, its first holder counted | its latest holder counts, as in events |
| the same | a column with a dropped id vanished | any dropped id was let through | only under its own name, while no column has taken that |
| CSV | `"id", "name"` made a column with quotes in its name | padding is known only after the header is parsed | the names are unquoted, or refused if the padding is uneven |
| CSV | `""` was null in a `binary` | only strings had an empty value | it is no bytes |
| events | `U.name` beside a struct `u` stopped SQL on the table | the check heeded case, and SQL does not | refused |
| events | a string after an object kept its quotes, so `plan = 'pro'` missed it | objects made a column of JSON | they make a column of `any value`, as they already did beside a string in one post |
| `sql` output | 1234567890123 was `1.234567890123E12` | Java's spelling | no exponent from 1e-6 up to 1e21 |

Three things stay as they were, on purpose. A column that has the comment `JSON` still quotes strings, since its earlier rows do. In a column of `any value`,
5 and `"5"` are one text: telling them apart needs the quotes that were the bug. And the Java client cuts times to microseconds, because
`OffsetDateTime.now()` has nanoseconds and refusing it would break most programs.

The first two were looked at again, and no change was found that is not worse. If every string is stored as it is, every text is taken, and a number has none of its own.
Quoting only the strings that look like JSON would change postcodes and ids that 0.2.0 stored bare, so one column would hold both spellings. Refusing them would make mixed
events unloadable. Nothing is lost in a column of `JSON`, where the quotes are what tells the two apart; dropping them would give it the other's flaw, and mix two spellings too.
So each comment keeps one of the two, and the manual says how to choose. `IngestCommandIT#aColumnOfJsonKeepsTheTypeOfAValueAndOneOfAnyValueItsText` shows both.

**Cost.** In a new column of objects, a later plain string makes `props->>'key'` fail as malformed JSON, where it gave null; `json_valid` guards that.
`append` refuses numbers that it used to round.

**Tests.** `CommandLineIT#appendKeepsAValueExactlyOrRefusesIt`, `IngestCommandIT`, `PostedFilesIT`, `TextTest`, `ValuesTest`, `NewColumnsTest`, and
`SqlCommandIT#aDoubleOfOrdinarySizeHasNoExponent`.
