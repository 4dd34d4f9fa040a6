# Ordinary numbers refused their posts

**Found by** testers (models).

| how it showed | cause | fix |
|---|---|---|
| JavaScript's `246801357913579140` "would be rounded" to the same number | A whole number had to be held exactly, but JavaScript prints the shortest digits and then zeros | The shortest spelling counts too. `9007199254740993` is still refused |
| Python's bare `NaN` and `Infinity` broke the JSON | The parser was strict | They are read |
| `1,250.5` and `$19.99` were refused, and no option read them | None existed | The first is read, and `unit` and `thousands` read the rest |

**Large doubles in a new column.** One whole number beyond 2^53 ruled out a double. Beside a fraction of 19 decimals no type was left, and the column became text. Now it only puts `long` first.

**NaN.** pandas writes it for a missing value of any type. Storing the text `NaN` in a column of countries would be a silent misreading, and refusing would stop the stream, so it is null wherever it cannot be a number.
It chooses no new column's type, or a missing country would make a `double`. The price is that a true NaN is null in a field that has had no other value yet. We did not quote a nested NaN, as DuckDB reads and writes it bare.

**Why options.** `1,250` is two different numbers, `100,200,300` may be a list, and a column may mix `$` with `€`. Only a comma that groups before a point has one meaning. `1.250,5` has one too, but reading it unasked would let a `1.250` beside it pass as 1.25.
We first meant `decimal-mark` to allow grouping. Then a latitude of `52.520`, which was refused under `decimal-mark=comma`, would have become 52520 for senders who changed nothing.

**Other spellings.** We posted 74 respellings of a CSV and 48 of JSON Lines. None was misread. Those that were refused named their cause, though two messages also named settings of the parser, and no longer do.

**Tests.** `NumberSpellingsTest`, which follows each refusal's advice until the value lands.

**Repairs.** A later tester (a model) found two regressions in taking the shortest spelling. `ingest` sends Parquet as JSON, so the long `1234567890123456800` landed in a `double` as ...768. With `exact=true`, which that command sets, and in a folder's name, a whole number must again be held to its last digit.
And a first id of 20 digits that happened to be such a spelling made a `double`, which refused the next id. While all numbers are whole and one is beyond 2^53, a double is now the last choice.

That tester also found that `$.50` was refused with the advice `unit=$.`, which then stored 50. A mark between a currency sign and a digit now belongs to the number; after a word, as in `Rs.500`, it is still the unit's.
The `$ -` of Excel's accounting format made a new column text in silence. It is now refused as a bare dash is. We do not read it as zero, since people also type it for no value.
