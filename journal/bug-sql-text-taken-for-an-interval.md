# Text beside a nested interval is taken for a long one

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** A result with a struct of a one-day interval and the string `20270106:16:48` got 400.

**Cause.** `SqlTypes.forArrow` looks for seven digits of hours in the text of the whole value, strings included.

**Still open.** No fix was tried, for lack of time. The check would have to walk the type and look at the intervals alone.

**Test.** `SqlCornersIT#textBesideANestedIntervalIsNotTakenForOne`, which is expected to fail.
