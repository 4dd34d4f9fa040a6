# Pruning and partitions

## The problem

Release 0.1.0 left partitions and pruning to Iceberg's library, on the theory that it is the definition. Eight inputs showed otherwise,
each with a row that a filter did not find, or a 500. Reading the library's source for their siblings gave these.

| where | fault |
|---|---|
| Projecting a filter | It puts the constant, less one, through the transform. `truncate[100]` of -2147483647 wraps to 2147483596. It measures a prefix in UTF-16 units and truncates in code points. |
| Time transforms | A negative time adds a microsecond to its fraction but not to its second. So `00:00:00.999999` is a period early. `hour` is cast to an int. |
| `truncate` of an int | `(v % w) + w` overflows for ordinary values once the width is above 2³⁰. |
| UUIDs | They compare as signed. Parquet bounds each row group as unsigned, and Iceberg joins those bounds as signed. Groups `[2b, d4]` and `[10, 50]` give `[10, 50]`, which is wrong in both orders. |
| Null counts | A float inside a null struct is not counted at all. |
| Binding | `i < 3000000000` becomes true, also for nulls. `f > 1e300` becomes false, also for infinity. A decimal keeps its own scale, and so its own hash. |

DuckDB added its own. `epoch_us` and `year` of an infinity are NULL, so infinities shared a file with nulls. `year` of a `timestamptz`
counts upwards again before the year 1, so March of 44 BC shared a file with March of AD 44.

## Pruning

| option | verdict |
|---|---|
| Keep Iceberg's evaluators, and turn the predicates that they get wrong into true | Not built. It is a list of known faults, and the next one is not on it. It also cannot find a row that is already misfiled. |
| Project filters with exact arithmetic | Not built. Every transform needs a rule for every operator, twice, and misfiling needs a correction in each. |
| **Work from the partition back to the values that it may hold** | A partition, a file's bounds and a row group's statistics all become one thing: a span, and whether there are nulls or NaNs. One class judges each operator against that. A misfiling is a wider span. |

Only a bucket puts a constant through its transform, and a hash cannot overflow.

The jump over old partitions does need constants in the partition's terms. It is now a set of ranges, to which the null partition and the
zones that wrapped values land in are always added. So a listing may look at a few partitions more, but not at their files.

`EveryEdgeTest` tries every type, transform and operator with every pair of edge values, filed by us and by Iceberg, in 6 s. It found one
bug in the new code: a span's end is a long even for an int column, and was truncated as a long.

**A NaN that is not counted does not keep a file for `>`.** Spark orders NaN last, so keeping it would be safer. But neither DuckDB nor
PyIceberg counts NaNs, and none of their files would ever be pruned from below. Our filter defines NaN as unordered, and SQL asks
for `or is-nan` itself.

**The mirror of a year before 1 is looked for [only in tables that may be from 0.1.0](../bugs/rows-filed-in-the-other-era.md).** Every monthly partition
may then hold an ancient row, and `t < x` reads the entries of the whole table.

## What to do with a value whose partition does not fit

| option | for an outside engine |
|---|---|
| Wrap, as Java does | `v = least` works, `v < 0` misses the row, and `DELETE WHERE v > 0` may drop its file by the partition alone. |
| **The nearest value that fits**, for integers and hours | The order is kept. Only a filter whose own constant overflows misses. |
| **Refuse**, for decimals | Nothing is missed, and widening the column is one statement. -99.5 is an ordinary value, so a filter on it is likely. |

The first plan for a decimal that 0.1.0 had already stored was to render the nearest value. That would turn a 500 into a silently missing
row, so the rendering is refused with the remedy instead.

We file `1964-08-20 00:00:00.999999` by the specification, and Java engines still file it a day early. An equality delete of theirs for that
one row is then in another partition than our row, and no reader applies it.

## A stand-in is no value to store

The least `int` was first stored as the partition of an `int` whose `truncate` overflows. An hour of random tables showed the flaw in six
seeds: once the column is a `long`, the true partition fits, engines look for it, and new rows with the same value go there. One partition
had become two, so an equality delete in one also missed the rows of the other.

| option | verdict |
|---|---|
| Translate the least `int` wherever a `long` partition is shown | Not built. Deletes and compaction go by the stored bytes, which would still differ. |
| **Store the true value, and show the nearest `int` while the column is one** | A stored partition has 64 bits anyway. Two lines in `Partitions`, and every reader follows. |

That was not enough for manifests. A widening makes no snapshot, so the head is itself from before it, and keeps its narrow partition values
for Java's time travel. No number suits both readers. A rendering that meets such a partition now starts again with longs and no partition
ranges, since Java would read half of each bound and prune by it. Java's time travel then fails aloud on a filter by that column, where the
other choice had every engine miss rows of the head in silence.

No other transform has the fault. A `long` or an `hour` cannot be widened, a decimal that does not fit is refused, and a bucket hashes an `int`
as a `long`. A file that a Java engine filed under the wrapped value stays there, as in any catalog, and our readers allow for it.

## Bloom filters

We guessed that DuckDB wrote them wrongly. Its source shows that it reads them wrongly: it hashes a BLOB's escaped text. The same function
hashes a float's bits, so we tried `d = 0` on a file of -0.0, and `d = 'nan'` on a negative NaN. Both gave no rows.

| option | verdict |
|---|---|
| Stop writing them | Done, for the sake of DuckDB elsewhere. It does nothing for existing files. |
| A setting | There is none for reading. |
| Blank them in the cached copy | Not built. The worker would parse untrusted footers outside the sandbox. |
| **Read such a column through an expression** | DuckDB probes only for a bare column. The price is that it skips no row groups by a BLOB or float. Files are still pruned. The cost in time was not measured. |

Fields inside structs gave right answers without it.

## Bounds after a widening

Iceberg leaves old bounds in four bytes, and PyIceberg 0.11 cannot decode them as a long. Widening them as they are rendered is not enough.

- A widening makes no snapshot, so the head's list is already rendered, and engines cache by path. A change of type therefore starts a
  new edition of all lists, with other names. A hash of the schema would need no stored counter, but ingest adds columns all the time, and
  each would cost a full rendering.
- PyIceberg reads an old snapshot in the present types, and Java in the snapshot's. Eight little-endian bytes read rightly as an int. As a float
  they are garbage, and Java would prune by it. So such a snapshot shows no float bounds, and keeps its narrow partition values.
- A list can then build only on one that made the same choice, which its name records.

**That last rule lost files.** An engine's small append is rendered ahead from the commit alone. When it could not build on its parent, it
"started afresh" from that commit, and the list had one file of three. The Java test had used native commits, and passed. The PyIceberg
test caught it, and the Java test now commits as an engine.

Two failures of that test were PyIceberg's own. It reads a double partition value as a float, and never finds a UUID partition by equality.

## The sign of zero

DuckDB's Parquet dictionary takes the two zeros for one value. Sixty rows, half of each, came back all negative, and an `UPDATE` of another
column changed them too. No filter notices, but an equality delete does.

| option | verdict |
|---|---|
| No dictionaries for any table with a float | Not built. The switch is for all columns, so nearly every table would lose them for its strings. |
| Fail on a negative zero, and write again without dictionaries | Not built. The error would end the statement's transaction. |
| **Count negative zeros with a sequence, and write again if there were any** | Other writes pay one comparison for each float. Such a write runs its query twice. |

## Against the real 0.1.0

We wrote ten tables with release 0.1.0 and opened them with this code. Of nine SQL filters, seven had found nothing, and all now find their
rows. PyIceberg read the widened column at once. It found the misfiled day and integer after the changelog's `UPDATE`, and the decimal after
the widening. Until then it shows a bare 400, since it asks with HEAD, which has no body. This was one run by hand; `PruningIT` commits files
with the same partitions.

## Left open

`T/statistics` joins UUID bounds and null counts as they were given.
