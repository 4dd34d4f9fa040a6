# A timestamp ignored its PM

**Found by** an independent tester (a model), who loaded the same texts here and into PostgreSQL.

**How it showed.** `2027-01-05 10:00:00 PM` was stored as 10:00 by `INSERT`, a batch and `COPY`, with no error.

**Cause.** DuckDB takes a word behind the time for a zone, and a plain timestamp ignores its zone.

**Fix.** `TextCasts` refuses the hours that AM or PM would change, in constants, explicit casts and writes. An implicit cast of a column is not covered.

**Cost.** Text is searched once more before it is cast. This was not timed.

**Test.** `MendedExpressionsIT#aWriteStoresNoMisreadText`, and its list of refusals.
