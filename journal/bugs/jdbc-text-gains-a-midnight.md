# A JDBC string gains a time of day

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** an independent tester (a model).

**How it showed.** With `stringtype=unspecified`, `2027-01-05 +02` was stored as `2027-01-05 00:00:00+02`. With `preferQueryMode=simple`, `setDate` was refused.

**Cause.** The port takes such an untyped parameter from that driver for a date.

**Left to try.** Add the time only where the value is cast to a date or a time.
