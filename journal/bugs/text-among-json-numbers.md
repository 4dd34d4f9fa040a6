# One text among a new field's numbers chose its type in silence

**Found by** an independent tester (a model).

**How it showed.** In JSON, `5`, `"n/a"` and `40` made a column of text, whose maximum was 5. After our fix for CSV, `on-error=skip` made the opposite mistake: `1.10`, `1.1` and `1.10.1` became doubles, and the first two were equal.

**Cause.** The rule for mostly numbers applied only to CSV, and skipping took its guess for certain.

**Fix.** Our first fix applied it to all strings of JSON, and a second tester showed that `"1.10"` then became 1.1. It now applies there only to words such as `n/a`, since the manual promises to keep any other mix as text. It refuses the request even under `skip`, since the doubt is about the column and not about one event.

**Cost.** A first post of such a field needs `types`.

**Test.** `SkippedEventsTest#oneTextAmongTheNumbersOfANewFieldPutsItsTypeInDoubt`, whose first case was seen to fail.
