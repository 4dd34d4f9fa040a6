# Text beside a nested interval is taken for a long one

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** A result with a struct of a one-day interval and the string `20270106:16:48` got 400.

**Cause.** `SqlTypes.forArrow` looks for seven digits of hours in the text of the whole value, strings included.

**Fix.** `ArrowForms` walks the type and looks at the intervals alone. It refuses only those that Arrow cannot hold, where the pattern
refused a million hours.

**Cost.** None measured.

**Test.** `NamesAndNestedTypesIT#textBesideANestedIntervalIsNotTakenForOne`, for five shapes, each with a short and a long interval.
