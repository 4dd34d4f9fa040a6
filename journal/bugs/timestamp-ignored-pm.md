# A timestamp ignored its PM

**Found by** an independent tester (a model), who loaded the same texts here and into PostgreSQL.

**How it showed.** `2027-01-05 10:00:00 PM` was stored as 10:00 by `INSERT`, a batch and `COPY`, with no error.

**Cause.** DuckDB takes a word behind the time for a zone, and a plain timestamp ignores its zone.

**Fix.** `TextCasts` refuses the hours that AM or PM would change, in constants, explicit casts and writes.

**The implicit casts.** That first fix left `text = timestamp` wrong. We tried about 90 forms on the bare DuckDB to see where it casts text unasked.

| form | what DuckDB does | what we do |
|---|---|---|
| `=`, `<>`, `IS DISTINCT FROM`, an `IN` list, `CASE x WHEN`, `nullif`, and any comparison of JSON | It drops PM. | `Comparands` guards the text. |
| the default of `lag`, `lead` or `list_resize`, and a recursive row | It drops PM. | `ExactOperands` guards the text. |
| `from_json`, `json_transform`, `cast_to_type`, and a cast to `TIME` | It drops PM. | `TextCasts` guards the text. |
| `USING` and `NATURAL JOIN` | It drops PM. | The join is refused, as it is beside a date, since its cast has no place in the text. |
| `<`, `BETWEEN`, `IN` over a query, `coalesce`, the results of `CASE`, and the functions of times, all with plain text | It asks for a cast. | Nothing. |
| `UNION`, lists that are compared, and `coalesce` with JSON | It makes text or JSON of the timestamp. | Nothing. |

The [probe](text-rounded-to-the-number-beside-it.md) already told these operands' types, so no statement is planned more often. Only the text is wrapped, and a constant's guard folds away, so files are still skipped.
We did not make the casts read PM, because a text would then mean one time in a comparison and be refused in a cast.

**Cost.** Text is searched once more before it is cast. This was not timed.

**What is left.** `from_json` is not guarded if its structure is computed. Neither it nor `cast_to_type` is guarded if it is called as a method. [A later fix](text-was-misread-as-a-date.md) mended both.

**Tests.** `SqlHalfDaysIT`, `MendedExpressionsIT#aWriteStoresNoMisreadText`, and the latter's list of refusals.

**A wrong guess.** From DuckDB's source, a reviewer (a model) expected `'10:00:00 PM'::TIME`, with no date, to lose its PM too. Our DuckDB refuses `10:00:00 AM` as out of range, so we added no guard.
