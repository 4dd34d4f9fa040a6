# Our repair of `date_diff` ignored a string's offset

**Found by** an independent tester (a model).

**How it showed.** Outside UTC, a `DELETE` by `date_diff('day', seen, ?)` with an ISO string removed a row of the same day. No release had this.

**Cause.** The new macro cast the string straight to a date.

**Fix.** It is cast to an instant first.

**Cost.** None.

**Test.** A new case beside the other `date_diff` in `MendedExpressionsIT`. Only the tester's script was seen to fail.
