# A misspelt comparison was read as part of its value

**Found by** an independent tester (a model), as a lead on the command line.

**How it showed.** On a column of text, `--where 'page=>/'` looked for the value `>/`, printed no rows and exited with 0. So did `=<`, and `!==` printed every row.

**Cause.** The pattern took the longest operator that it knew, and left the other signs to the value.

**Fix.** The operator takes every `=`, `<`, `>` and `!` that follows, and one that is unknown is refused. Guessing that `=>` means `>=` would have left the next spelling open.

**Cost.** A value that starts with `<` or `!` now needs a space before it, as one that starts with `>` or `=` did.

**Test.** `CommandLineIT#otherLanguagesSpellingsOfAComparisonAreNotTakenForPartOfItsValue`.
