# A row of totals landed above a labelled footer

**Found by** an independent tester (a model).

**How it showed.** With `total-row=skip` and `on-error=skip`, the totals landed if a line such as `Exported:,2027-01-01` followed them.

**Cause.** A line with the header's width and a second cell counted as an event, so the totals were not the last one.

**Fix.** A line whose first cell ends with a colon counts as a footer.

**Cost.** None.

**Test.** `SkippedEventsTest#aRowOfTotalsIsKnownAboveAFooter`.

**A repair.** That took the event `C:,5` for a footer, as another tester (a model) showed. The label must be followed only by words or dates. `#aLabelBeforeNumbersIsNoFooter` covers it.
