# An engine's upsert and a MERGE both inserted one key

## Who found it
It was a known issue, and an independent tester (a model) reproduced it with PyIceberg. A review of the code (by a model) found the case of 0.1.0.

## How it showed
PyIceberg's `upsert` of a new key landed while a SQL `MERGE` of the same key was running. Both succeeded, and the key was there twice.

## The cause
An upsert that matches nothing arrives as an append, and every append without `unedited-since` counted as blind.

## The fix
An engine's append now carries `unedited-since`, which its compare-and-swap implies anyway. So it is an edit, and a statement that could have read its files starts over. The appends of
streaming writers stay blind. So do all those of a table with `commit.blind-appends.enabled`, whose owner has declared that no engine reads it to choose them.

Such a blind append must not land over a replacement of the columns. It learned of one from a field of the definition that 0.1.0 did not write. If the schema has changed since its parent, it now
also looks for a replacement among the later snapshots, which 0.1.0 did mark.

## The cost
A SQL write starts over after an engine's plain `INSERT` into files that its filter cannot rule out. No format changed.

## The tests
`BlindAppendTest#anEnginesAppendIsAnEditUnlessAStreamMadeItOrTheTableCallsItBlind` and `BlindAppendTest#itIsRefusedAfterAReplacementThatTheDefinitionDoesNotRecord`.
