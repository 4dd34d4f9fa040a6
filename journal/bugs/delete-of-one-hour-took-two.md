# When clocks went back, a DELETE of one hour removed two

**Found by** an independent tester (a model).

**How it showed.** In New York, `DELETE ... WHERE date_trunc('hour', happened) = '2025-11-02 00:00'` also removed the next hour, and `GROUP BY` merged
the two runs of the repeated hour.

**Cause.** DuckDB truncates the local time and then takes its later meaning. Its rule that turns the comparison into a range assumes that truncation
never moves forward.

**Fix.** A statement in a zone other than UTC gets another macro for `date_trunc`. For units under a day it keeps the value's own offset, as
PostgreSQL does, and for every unit it hides the call from that rule. We first tried an overload for `TIMESTAMPTZ`, but DuckDB chose it for plain
timestamps too.

**Cost.** Outside UTC, a filter on `date_trunc` of a `TIMESTAMPTZ` skips no files, and units under a day take more calendar work. This was not timed.

**Test.** `SqlStandardIT#anHourThatRepeatsIsTwoHours`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
