# One pass over a footer

## The problem

Every upload's footer is read for its receipt, and every posted file's for its checks. Both used Parquet's generated Thrift classes, with a dozen objects for each column chunk.
A posted file's footer and page headers were also encoded again, to find spellings on which readers might differ. Its audit then decoded each page header twice more, and each index, with a new protocol and transport every time.

At full size the receipt alone was 2.2% of all CPU, and 30% of what the HTTP loops spent on uploads. A footer of 30 columns is 2 to 5 KB, so reading its bytes should take under 10 µs.

## Options

| option | verdict |
|---|---|
| A parser by hand for the fields that we need | Not built. It would skip what Parquet's reader checks, so the two would disagree on damaged footers. Each field that Parquet adds would need code. |
| Remember each schema by its bytes | Not built. It would save about 17 of the receipt's remaining 40 µs, which is under half a percent of all CPU at full size, for a cache as large as all busy tables' schemas. |
| **One loop that decodes any struct into an array of numbers, by tables taken from the generated classes** | Chosen. |

`Shape` reads the generated classes' own description of their fields when it is loaded. `Tape` then applies their rules: a field of the wrong type is skipped, an unknown constant counts as absent, and a required field must be there.
Strings stay where they are, as ranges. The loop also notes whatever Thrift would have written otherwise, such as a long spelling of a number, so nothing is encoded again.
An upload keeps one chunk on the tape at a time. The tape grows by pages, because doubling could have taken 88 bytes for a byte of input, where 32 are accounted for.

Thrift's objects remain for checks that run once for a table's schema, for the footers that compaction decodes, and as a small holder of a page's sizes.

## That it is the same

The commit "Read Parquet footers in one pass, with no tree of objects" has the former readers beside the tests, and "Delete the former footer readers" removes them.

| compared | cases | what had to be equal |
|---|---|---|
| an upload's footer | 300,000 generated and damaged, of which 244,552 had a readable schema | the receipt's bytes, the tree of columns, and which stated statistics are believed |
| a posted file | 300,000 damaged copies of three files | the refusal's words, of which 16 kinds came up, or else every property and each column's bounds |
| its rows and audit, by a throwaway run on the old and the new build | 200,000 with one byte changed, of which 88,833 were decoded and 31,922 failed the audit | the rows, the verdict and the statistics |

Two tests stay. `TapeTest` holds the loop against the generated code on 30,000 damaged footers, so it will notice a release of Parquet that reads differently. `NumberingTest` has a hash of 2,000 receipts of the former code.

The comparison found one difference. Generated code takes the header after a union's value for its end, whatever that says. If it says "a boolean", Thrift keeps the value, and gives it to the next
list of booleans without reading a byte. We copied that, which made the code shorter, since a field and an element are now skipped alike.

## What it gained

A throwaway program ran each step on a Snappy file of Iceberg's writer, with 30 columns, four rows and page indexes (8.6 KB). The figures are medians of 1,000 calls, each after a sleep of 1 ms.
It had ten cores to itself on a very busy machine, with 0.2 stolen, and ran once. The same calls in a loop varied too much to quote, since the compiler was still at work.

| each row of a posted file includes those above it | µs before | µs after | KB before | KB after |
|---|---|---|---|---|
| an upload's receipt | 67 | 36 | 102 | 21 |
| a posted file's footer and page headers | 102 | 37 | 164 | 26 |
| and its entry | 136 | 67 | 198 | 58 |
| and its rows | 199 | 121 | 310 | 138 |
| and their audit | 233 | 184 | 455 | 205 |

We expected five times, and the receipt gained two. Converting only the footer gained an audited file nothing, since the audit then decoded the chunks again. So it moved to the tape too.

## What stands in the way

- The footer's bytes are mostly things that a receipt does not need, and Thrift has no lengths by which to jump over them. Walking them is half of what is left.
- Unless it is flat, a posted file's rows still go through Iceberg's readers, one set for each file, and its statistics through Iceberg's maps twice. That is most of its check.
