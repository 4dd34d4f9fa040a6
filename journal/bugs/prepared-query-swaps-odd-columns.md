# A prepared query reads one column under another's name

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model).

**How it showed.** After a replacement swapped `price (usd)` and `price (eur)`, a prepared JDBC `SELECT *` gave euros for dollars.

**Cause.** [An earlier fix](prepared-query-fails-on-a-new-value.md) ignores names that look like expressions, and so also these.

**Left to try.** Ignore only the names of items that contain a parameter.
