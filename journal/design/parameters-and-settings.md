# Parameters, time zones and the information schema

## The problem

An independent tester (a model) sent the statements that tools send, and all of them failed. The worst was parameters: a vendor had to paste its users' filter values into SQL.

## Parameters are written into the text

DuckDB can bind parameters, but a statement here is cut up and put together again several times: to find its tables, to prune, and to turn an `UPDATE` into a query.
Each piece would need its values, and pruning reads constants from the plan. So the gateway writes each value as a literal when the query is submitted.
The ledger and the workers did not change. The price is that values count in the statement's 256 KiB.

The first version only doubled quotes. A test with 500 random strings showed that wrong: a no-break space came back as two plain spaces.
DuckDB replaces unusual spaces before it parses, and that pass seems to lose track of strings after an `e'\''` or a comment. We first wrote such characters with `chr`.
That left typed constants open, so [the pass is now switched off](../bugs/sql-no-break-space.md).

## A time zone could have hidden rows

Two places relied on every statement running in UTC. Both were found by reading, before the setting was allowed.

- Pruning took a `TIMESTAMPTZ`, a `TIMESTAMP` and a date for the same count. In another zone, `ts::DATE = '2027-01-05'` would have skipped a file with some of that day's rows.
  A bound that crosses such a cast is now a day wider on each side. In UTC it is as tight as before.
- A file with the other kind of timestamp than its table's was read with a cast, which goes by the zone. It now goes by UTC.

No node keeps a session for HTTP or Flight. `SET` answers with the settings, and the client sends them again: the command line from memory, and Flight's in a cookie.
A client that shows no sign of keeping them is refused, since its `SET` would succeed and do nothing.

## Java and DuckDB each have their own zone rules

An independent tester (a model) saw the two disagree. We compared every zone at three instants of 2026 and 2027. JDK 25.0.3, whose rules are 2026a, differs
from DuckDB 2.0.1 by an hour for 13 names, in Canada, Cuba and Morocco. By the code, pruning and parameters use none of Java's offsets, and the PostgreSQL port
prints Java's offset beside the time, so its instant is right. But a post's `timezone` goes by Java: noon in Vancouver is posted, and SQL reads 13:00 there.
This is open, and is in the known issues with its test. The cure is one set of rules for both.

## The information schema

Views and macros are created in the child only when a statement names them, and are filled through the ordinary routes with the sender's rights.
A route that lists all columns at once would be faster, but it would be one more door to guard. Sixteen reads run at a time.

| 1,000 tables of ten columns | least | median | most |
|---|---|---|---|
| `information_schema.tables` | 182 ms | 207 ms | 231 ms |
| `information_schema.columns` | 756 ms | 987 ms | 2,914 ms |
| the same for one table | 99 ms | 124 ms | 163 ms |

These are 5 to 8 runs on one node with four cores, at a load average of over 300. The aim of a second is met only just.
Queries of `pg_attribute` are not narrowed, because their filters come through joins. So psql's `\d` reads every table's head.
