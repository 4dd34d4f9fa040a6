# Six forms, and some rarer ones, were still answered wrongly

**Found by** a developer, in [DuckDB's newer tests](../design/duckdb-2.md#a-second-reading-of-duckdbs-newer-tests). An independent tester (a model) found the needless refusals.

**Cause.** Each is a fault of DuckDB 2.0.1.

| form | how it showed | fix |
|---|---|---|
| a list of JSON with a NULL, cast to JSON | `NULL` in capitals | `to_json` |
| `strptime` with `%Z`, or with a list of formats that have `%z` | 30 February became 2 March | a second parse finds the month's first, and so the written day |
| `year` and its like, of nanoseconds | rounded up into the next year, also after 1970 | the value is cut to microseconds |
| `date_diff` in quarters before the year 1 | off by one | counted from years and quarters |
| `TRY_CAST` of a far date, compared | the comparison dropped the cast | the cast stands in a list |
| `strip_accents`, `uuid_extract_version` | stopped at a NUL; gave 49 for 10 | macros |
| aggregates of a nested month and 30 days | taken for one | the pass `common_aggregate` is left out |
| a text column compared with a `TIMESTAMPTZ` | lost a zone's minutes | refused, as in PostgreSQL |
| `BIGNUM` beside `FLOAT` or summed over a window, `> ANY` over reordered structs, a quantile towards an infinite time, a JSON key with a quote and a slash, `regexp_extract` with names and `k`, `AT` on a `WITH` query | wrong values | refused |

Three needless refusals went too: a write to a struct for what its text field holds, an `ASOF JOIN` in an unused `WITH` query, and `json[0]` beside `map['0']`.

**What stayed open** until [a later entry](the-last-listed-forms-stayed-wrong.md). The guard of quantiles sees only the result, so it misses one between the two infinities.
A filter that tells the zeros apart can be any division or cast, and the only cure that we know is to stop pushing filters down, which stops pruning; we did not try it. No macro can stand in for the collation `NOACCENT`.
A plan with a `BIGNUM` constant cannot be read, so a cast constant is refused in any statement that has a `FLOAT`. A bare integer of over 39 digits is not checked, nor is a window beside such a constant.
We did not get to the evenness of reservoir samples, nor to the corners of `recurring`, `UNION`, `VARIANT` and `UHUGEINT`. DuckDB's own tests intend that a cast of nanoseconds to a date rounds.

**Cost.** A text column now needs a cast to be compared with a `TIMESTAMPTZ`, even if it holds no such zone. `strptime` with a zone parses twice.

**Test.** `CastsAndDecimalsIT`.
