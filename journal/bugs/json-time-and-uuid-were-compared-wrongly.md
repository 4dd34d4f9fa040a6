# A JSON time lost its offset, and a JSON UUID in capitals equalled nothing

**Found by** an independent tester (a model).

**How it showed.** `paid_at >= DATE '2027-01-06'` found one of two spellings of the same instant. A join of `context.device = devices.id` missed the devices that iOS had sent in capitals.

**Cause.** Beside a date, we cast the text to a plain `TIMESTAMP`, which ignores an offset. Beside a UUID, we cast only in searches of a list or a subquery, and DuckDB compared the spellings elsewhere.

**Fix.** Where JSON is ordered against a date, a time that has a zone is read as an instant, and then as a time in the session's zone. JSON beside any other spelled type is always cast.
Beside a UUID, both sides are compared in the UUID's usual spelling, so a value such as `anonymous` still is just unequal.

**A wrong first fix.** We first read every text so, beside timestamps too. A tester (a model) showed that a `MERGE` then never matched the row that it had stored, since storing drops the offset. It also broke the dates that JDBC sends with an offset.

**Cost.** A UUID column that is compared with JSON skips no files.

**Test.** `SqlRoundingIT#jsonIsComparedAsTheTimeOrTheUuidThatItHolds`.
