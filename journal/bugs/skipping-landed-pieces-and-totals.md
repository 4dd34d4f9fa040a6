# With `on-error=skip`, a piece of a cut line and a row of totals landed

**Found by** an independent tester (a model).

**How it showed.** A line of JSON whose start was cut off landed a nested object as an event. A `Total` row landed if a footer followed it.

**Cause.** An object was taken before the rest of its line was seen. Totals were recognised only on the very last line.

**Fix.** An object that a closing bracket, or a comma and more text, follows on its line is skipped with that line. Up to 100 lines with nothing beyond their first cell count as a footer. The tester also saw good lines skipped when they were indented below a broken one. That stays: they look just like the inside of an event of several lines, and the receipt names them.

**Cost.** Under `skip`, the first of two objects that a comma parts on one line is now rejected with the second.

**Test.** `SkippedEventsTest#norDoesAnObjectWithinALineWhoseStartIsCutOff` and `#aRowOfTotalsIsKnownAboveAFooter` failed before the fix.
