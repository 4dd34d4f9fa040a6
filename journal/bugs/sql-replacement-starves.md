# SQL's `CREATE OR REPLACE TABLE` starved beside a busy writer

## Who found it
An independent tester (a model), on the change that refuses an overtaken replacement.

## How it showed
A replacement with new columns, which did not read its table, was still running after 45 seconds beside about 100 posted files a second. The manual says that it replaces
whatever the table holds at its commit.

## The cause
The statement commits through the Iceberg route, which had just begun to refuse any replacement that new rows overtook. An engine's replacement may have read its table, but
this one knows that it has not, and had no way to say so. Behind that lay a second race: the node lists the files to remove and then swaps the head, and any commit in between makes it start again.

## The fix
The statement marks its snapshot's summary with `tallyhouse.discards-later-rows`, which the catalog obeys and does not store. After losing the head twice, such a replacement pauses the table's
writers, with the code that a restore uses. A statement that reads its table still asserts the head.

## What it cost
Writers of that table may wait for the length of an attempt, at most 30 seconds each, and get 429 after four. A replacement now passes a pause, which changes what a logged commit does, so that
applies only under the new rules. Speed was not measured.

## The test
`SqlConflictsIT#newRowsDoNotStopAReplacementThatChangesTheColumnsAndDoesNotReadItsTable` failed before the fix, for a table with rows and an empty one.
`LostRacesTest#aReplacementThatDiscardsLaterRowsLandsBesideAWriterThatNeverRests` fails with the marker alone, and passes with the pause. The tester's case
now ends in 1.9 seconds beside 71 commits a second.
